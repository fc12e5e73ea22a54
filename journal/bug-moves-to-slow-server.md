# A batch of moves to a server on a slow link stopped all writes

**Found by.** A model-run test of `add` with 32 workers and a link of limited bandwidth.

**How it showed.** No write succeeded for tens of seconds, or until the end of the run. No process had failed.

**Causes.**

1. The [revocation of slow copiers](bug-slow-mover-stops-writes.md) timed only reads. If the inbound link of the target was the limit, every idle worker took itself
   for faster, revoked a copier, and was revoked in turn. This was a regression.
2. A batch had 64 dirty groups on any link, which take 5 s at 100 Mbit/s.
3. Every worker copied at once. The share of each was too small to deliver a frame within the silence timeout, so it gave up its lease and its groups in flight,
   joined again, and took another move. The limit of four precopies did not hold either if many workers read the copy locks at the same time.

**Fix.**

1. The estimate reads from the source and writes to the target. Its probes grow from 4 KiB and end after a few milliseconds, so many observers do not fill a slow link.
2. The proposer of a batch measures its links in the same way, and takes the shards whose used nodes pass in 2 s.
3. A batch starts with two copiers, and gets as many more as it completes moves in 100 ms and 16 round trips.
   A worker that has lost a lease in an epoch starts a precopy or a move only if none runs. Workers under a limit all choose among the same first transfers.

| Longest time without a write, one run each | Before | After |
| --- | --- | --- |
| `add`, 100 Mbit/s inbound | 47 s, with 353 revocations | 2.3 s, with none |
| `add`, 50 Mbit/s each way | Over 43 s | 2.1 s |
| Graceful restart, 50 Mbit/s inbound | Over 78 s | 1.8 s |
| `add`, unlimited | 0.29 s | 0.22 s |

The new order of the precopies made `an_addition_does_not_admit_a_very_slow_server_twice` fail: `add` took a probe whose connection timed out for a passed one. It now counts as failed.

`a_killed_memory_server_costs_seconds_and_is_readmitted_under_load` then missed its deadline by 1.9 s. The probes took 0.3 s, but the pause before the batch began only after
the precopies, although writes run during those. It now counts their time, and the test ends 2.6 s before its deadline.

**Not chosen.**

- Always four moves at a time: by calculation, a batch of 64 shards would take over 100 round trips on any link.
- Four moves at a time after a stall of 1.5 s: built. At 24 Mbit/s in the simulator, four copiers still lost their leases, and the batch never ended.
- Starting with four copiers: at 24 Mbit/s in the simulator, a batch took 6.2 s instead of 2.1 s.
- Full probes of every link by every worker: under load they raised p99 to 655 ms before the batch. They now grow with the load of the link, and end with the proposal.
- A simulated link with one queue for all connections did not show the bug. The joins waited in it too, and the target was evicted.

**Cost.** Each worker that prepares a batch reads up to 64 tables, and sends up to 1 MiB of probes per link. Below about 270 Mbit/s, batches are smaller and a rebalancing
under scattered writes takes longer. A batch takes a few more round trips to reach its full number of copiers. It can still [outlast a request](bug-move-batch-outlasts-requests.md).

**Tests.** `copiers_that_share_a_slow_target_are_not_revoked`, `a_batch_of_moves_is_sized_by_the_link_of_its_target`, `a_batch_of_moves_ends_if_its_target_becomes_slow`
