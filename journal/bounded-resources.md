# The bounded resources of a lease and of a memory server

Four hangs had one form: a fixed resource ran out, and returning it needed that resource. So we listed each one, with what returns it and what happens when it runs out.

A session ends in two ways only. It closes after it has returned everything, or it drops its connections and is [recovered](../docs/architecture.md#recovery-of-a-compute-server) like a crashed process.
That recovery releases its scratch slots, and so all that is in them.

## Of a lease

| Resource | Bound | Returned | When it runs out | Test |
| --- | --- | --- | --- | --- |
| Entries of a lock list | 8,192 per member | When their owner is dropped, or with the slot | Leaves wait for a permit. Inner nodes and rollbacks have [their own share](bug-lock-list-deadlock.md#the-shares-of-a-list). | `lock_lists.rs` |
| Intents on allocation tables | 512 of those | With the last claim in the table | One word stands for all tables, so nothing waits. | `lock_lists.rs` |
| Locks | The lock lists | By an unlock or the rollback | As the entries | `crash_points.rs` |
| Claimed nodes | The lock lists | When linked, idle or scarce, or by recovery or the sweep | `PoolFull`, after [a wait](bug-waits-for-nodes-add-up.md). Deletes have a reserve. | `scarce_nodes.rs`, `crash_points.rs` |
| Pages of mailbox rings | 7,295 per slot | When the peer ends or the ring shrinks | [Oversized rings shrink](bug-answer-rings-exhausted.md), which needs no page. Then at most 6,144 are used. | `mailbox_rings.rs` |
| Doorbells | One per possible sender | With the slot | They cannot. | `mailbox_rings.rs` |
| Unanswered requests and unsent answers | [2 MiB, and 128 KiB plus two rings](bug-unbounded-request-backlog.md), per peer | By the answer, or when the peer ends | Writes wait in their sender, and time out as not applied. | `mailbox_rings.rs` |
| Expected answers | 512 KiB per holder | By the answer, or when the peer ends | As the requests | Not checked |
| Large values that are being read | 8 MiB | By the read, or the end of the session | Further such reads wait. | Not checked |
| Passes of range deletes | 32 | When the pass or the session ends | [Further ones wait](bug-queued-range-deletes-time-out.md). | See there |
| Computation without a heartbeat | [40 ms, plus a few tasks](bug-packing-outlasts-lease.md) | With the next turn | Ready tasks wait for that turn. | `long_computations.rs` |
| Running reads and writes | 4,096 and 3,072 | By the result, the timeout or the end of the session | Requests wait, and are refused beyond `max_pending`. | `limits.rs` |

## Of a memory server

| Resource | Bound | Returned | When it runs out | Test |
| --- | --- | --- | --- | --- |
| Scratch slots | 4,096 | When the lease ends, or after its recovery if it was retained | The last eighth is never retained, so [a joining worker can release one](bug-scratch-slots-exhausted.md). With too many live leases, joining fails with an error. | `scratch_slots.rs` |
| Connections | 16,384 | When they close, or after 10 s without a handshake | A new one is closed. | `connections_and_handshake_time_are_bounded` |
| Waiting frames and unsent replies | 256 KiB each per connection | When they are executed or sent, or with the connection | Only that connection waits, and its lease expires. | `a_client_that_never_reads_is_throttled_and_stalls_no_other` |
| Ids of retired leases | 1,048,576 | The oldest is forgotten. | Nothing waits. | None at that size |
| HTTP connections | 64 | When they close | [The oldest is closed](bug-idle-connections-block-readiness.md). | See there |

## At 1,600 workers and 12 × 64 GiB

The workers take 1,600 slots and connections of each member, and twice as many slots just after a new epoch. Two simulated tests have that many:

- `a_fleet_that_grows_to_1600_workers_inserts_at_a_hot_tail`
- `a_fleet_of_1600_workers_rejoins_12_servers_whose_slots_are_held_by_ended_sessions`, which takes minutes and runs only with `--ignored`

Only the intents depend on the capacity. No test has 12 × 64 GiB. `lock_lists.rs` exhausts them with short lists instead, and the largest real pool had 3 × 24 GiB.
