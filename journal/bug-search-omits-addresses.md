# Two decisions did not wait for the search of all addresses

**Found by** a model-run test of the [search by incarnation](bug-crash-after-exchanged-addresses.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| An evicted server ran from its image at a new address of `--memory`, and `recover` lost 16% of the keys. | The search for former members had an empty address list. | It uses that of the recovery. |
| Four servers restarted with rotated volumes, the two evicted ones first. `serve` exited with `PoolLost`, although no key was lost. | Any server at the address of a member proved its restart, even an evicted one of this pool. | The verdict follows a probe of all known addresses, under the same rule as for one member. |

**Cost.** A silent known address delays `PoolLost` by 2 s.

**Tests.** `scenarios/salvage/former_members.rs`: `a_recovery_finds_an_evicted_member_at_a_new_address_of_its_own_list`,
`evicted_servers_at_the_addresses_of_all_members_are_no_lost_pool`.
