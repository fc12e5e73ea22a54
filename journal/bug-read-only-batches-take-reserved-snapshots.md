# Batches of reads took all snapshots that are reserved for dumps

**Found by** an independent, model-run test of the snapshots of [batches that only read](read-only-batches.md).

**Symptom.** RESP clients kept 24 snapshots, and 32 workers ran transactions of two `GET`s beside writers, at 10 ms of latency. 3 to 5 of 10 dumps failed with "maximum of snapshots".

**Cause.** A worker takes at most one of the 8 reserved snapshots, but nothing limits the sum over all workers. A memory server cannot tell such a snapshot from that of a dump.

**First mitigation.** A creation is repeated after up to four refusals. With that, 0 of 140 dumps failed under the same load. The cause remained: in the simulator all 32 snapshots were taken for 22% of the time.

**Options that were not taken.**

| Option | Why not |
| --- | --- |
| After each use of the reserve, a worker pauses in proportion to that use and to the worker count, so that all together have a mean of 4 | It was built. All snapshots were then taken for 0.5% of the simulated time, and again 0 of 140 real dumps failed. But the median transaction took 0.66 to 0.79 s instead of 0.23 to 0.24 s, and 1.3 to 2% timed out instead of at most 0.1%, in four alternating runs. It also bounds only the mean. |
| Batches never use the reserve | One client that keeps 24 snapshots could fail the transactions of all others. |
| A third priority in a new call | A new call needs a format level, so it would not help a pool that has not been upgraded. |

**Fix.** The id of a snapshot was 64 random bits, and its top 16 are now a tag for the priority. Earlier servers ignore it, so it needs no level. A server counts the snapshots of batches against a limit of their own, 32, and against no other. So they take nothing from a dump or from `SNAPSHOT CREATE`, and kept snapshots take nothing from them. The tag also limits RESP clients to 24 below format level 5. The rule that let a worker use one reserved snapshot is gone.

**Cost.** A server can have 64 snapshots instead of 32, within the same `--snapshot-memory`. A server of an earlier release still counts all snapshots together. One in 32,768 snapshots of an earlier release has the tag of a lower priority by chance.

**Tests.** `the_batches_of_many_workers_leave_snapshots_for_dumps` counted the time with exactly 32 snapshots, which no longer means a full server. It now counts the snapshots that share the limit of dumps, in every round, and `the_batches_of_many_workers_leave_the_last_snapshot_for_a_dump` keeps 31 of them. The test of one worker makes the same count, and catches the seeded bug `take-reserved-snapshots`. Both had checked that only at the moments of dumps, until an independent review noted it. The others are `a_batch_of_reads_succeeds_beside_a_writer_while_all_snapshots_are_kept`, `the_batches_of_one_worker_take_no_snapshot_that_is_reserved_for_dumps`, `clients_leave_snapshots_for_dumps_below_format_level_5` and `the_tag_of_an_id_selects_the_limit_and_brief_snapshots_count_for_no_other`.
