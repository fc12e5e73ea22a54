# Batches of reads can take all snapshots that are reserved for dumps

**Found by** an independent, model-run test of the snapshots of [batches that only read](read-only-batches.md).

**Symptom.** RESP clients kept 24 snapshots, and 32 workers ran transactions of two `GET`s beside writers, at 10 ms of latency. 3 to 5 of 10 dumps failed with "maximum of snapshots".

**Cause.** A worker takes at most one of the 8 reserved snapshots, but nothing limits the sum over all workers. A memory server cannot tell such a snapshot from that of a dump.

**Mitigation.** A creation is repeated after up to four refusals. With that, 0 of 140 dumps failed under the same load. The cause remains: in the simulator all 32 snapshots are taken for 22% of the time, and batches that keep theirs for longer can still fail a dump.

**Options that were not taken.**

| Option | Why not |
| --- | --- |
| After each use of the reserve, a worker pauses in proportion to that use and to the worker count, so that all together have a mean of 4 | It was built. All snapshots were then taken for 0.5% of the simulated time, and again 0 of 140 real dumps failed. But the median transaction took 0.66 to 0.79 s instead of 0.23 to 0.24 s, and 1.3 to 2% timed out instead of at most 0.1%, in four alternating runs. It also bounds only the mean. |
| Batches never use the reserve | One client that keeps 24 snapshots could fail the transactions of all others. |
| A third priority, which memory servers limit to a part of the reserve | This removes the cause, but needs a new call and a new format level. |

**Test.** The expected failure `the_batches_of_many_workers_leave_snapshots_for_dumps`.
