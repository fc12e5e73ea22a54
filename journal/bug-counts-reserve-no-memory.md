# Pipelines of counts had no memory bound, and starved writes

**Found by** an independent, model-run test of RESP clients.

**Effect.** Pipelined `COUNTRANGE` or `DBSIZE` on 300,000 keys grew `serve` by 645 MiB with 5 connections, and by 1.4 to 1.7 GiB with 20. One connection made the `MSET`s of others time out.

**Cause.** The server reserved nothing for a count, because the request fell into the default arm of a match. Each count reads a page of up to 4,096 entries beyond the worker's limit on parallel pages, and each connection ran 128 of them.

**Fix.** A count reserves the largest page, and the match names every request. Counts have a lane of their own, because an exact count can run for minutes, and in the lane of reads a few dozen would block all commands. That lane admits counts while fewer than 19 run, and a connection runs 8 at a time. Range deletes and snapshots still reserve only their state, since a worker runs at most 32 passes of range deletes, and a snapshot is in the memory servers.

| Connections that pipeline counts | Added MiB | Slowest `SET` and `MSET` of another user, s |
| --- | --- | --- |
| 1 | 35 | 0.07 and 0.17 |
| 20 | 68 | 0.15 and 0.35 |
| 200 | 85 | 0.42 and 1.28 |

Each row is one run of 10 s without a failed command, on a busy host, in a build with `opt-level` 2.

**Cost.** A pipeline of counts of small ranges has 8 in flight instead of 128. While 19 long counts run on a thread, further counts wait, and fail at their timeout. An independent, model-run test measured that: with 200 clients that each ran one count at a time, 31% and 53% failed, where none had before. With 100 clients none failed. Pipelines of small counts were 8 to 12 times slower.

**Test.** `pipelines_of_counts_stay_within_the_memory_bound`, which added 353 MiB before.
