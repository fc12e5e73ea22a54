# `recover` lost its lease in the resize of a hash map

**Found by.** A model-run test of large pools.

**How it showed.** From about 945,000 leaves on, every attempt failed with "the pool is changing its configuration", and the pool
stayed stopped.

**Cause.** The thread that reads the nodes also sends the heartbeats, and one resize of its map of all leaves took more than 1 s.
The search for the next gap or for a table with a free node, the encoding of the loss record and the drop of the leaves also took
linear time inside a lease.

Reading the code showed a second cause. The clock advances only between polls, so the timeouts of the lease after a long
computation counted that computation and would have expired at once.

**Fix.** The survey collects one small array per group in a B-tree. All work that grows with the pool runs between leases, and a
sleep of 1 ns after it refreshes the clock. Heartbeats from another thread were no option, since the tree and the pool do no I/O.
A pool of 3 million leaves on 12 servers was recovered in 36 s, with 2.2 GiB of memory in `recover`. One of 30 million, which needs 230 GiB, was not run.

**Test.** `a_recovery_makes_its_large_allocations_between_leases` measures the largest allocation of each poll: 4.2 MB inside a
lease before the fix, with 20,000 leaves. `no_timeout_of_a_recovery_counts_a_long_computation` lets 60 s pass after each such
poll, and catches the seeded bug `recover-with-stale-clock`.
