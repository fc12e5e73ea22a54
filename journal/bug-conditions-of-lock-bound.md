# Open: the 2 s bound on locks has conditions

**Found by** a model-run comparison of the manual with the goals of the project, which state the bound without conditions.

## Cause

A lock changes hands only after every member has revoked its lease or has been evicted, and only a worker can revoke. So the bound needs a live worker that reaches every member.

| Condition | Why it stays |
| --- | --- |
| A worker runs. | Memory servers interpret no stored byte. Without a worker nobody waits for the lock, and the first one to join frees it. |
| That worker reaches every member. | The holder may only be cut off. A member that has not revoked its lease still accepts its writes to a backup, to an allocation table or to its mailbox, where it can acknowledge delegated writes. A takeover before that could lose them. |
| At most one member is unreachable. | One unreachable member adds the time of its eviction, and the bound still holds: at most 1.6 s in the simulator, over nine delays between the faults. Two of them are not evicted, since they may have both copies of a shard. |

A takeover after a revocation on only the two replicas of the node would free the lock word sooner. We did not build it: a worker that misses a member starts no write, so nobody could use that lock.

A free lock also does not end every wait within 2 s. The writes to [leaves without downlinks](bug-unposted-chains.md) and the backlog of a hot range follow it.

## Tests

`the_locks_of_a_crashed_worker_are_free_within_2_s_if_one_memory_server_is_paused_too` covers two overlapping faults.

Expected failures: `the_locks_of_a_crashed_worker_are_free_within_2_s_while_two_memory_servers_are_paused`,
`the_locks_of_a_crashed_worker_are_free_within_2_s_if_the_live_worker_misses_two_members`, and for the backlog
`a_holder_with_600_ms_of_delay_at_most_doubles_the_p99_of_the_others_after_2_s`.
