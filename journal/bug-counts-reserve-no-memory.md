# Pipelines of counts had no memory bound, and starved writes

**Found by** an independent, model-run test of RESP clients.

**Effect.** Pipelined `COUNTRANGE` or `DBSIZE` on 300,000 keys grew `serve` by 645 MiB with 5 connections, and by 1.4 to 1.7 GiB with 20. One connection made the `MSET`s of others time out.

**Cause.** The server reserved nothing for a count, because the request fell into the default arm of a match. Each count reads a page of up to 4,096 entries beyond the worker's limit on parallel pages, and each connection ran 128 of them.

**First fix.** A count reserved the largest page, and the match names every request. Counts have a lane of their own, because an exact count can run for minutes, and in the lane of reads a few dozen would block all commands. That lane admitted counts while fewer than 19 ran, and a connection ran 8 at a time. Range deletes and snapshots still reserve only their state, since a worker runs at most 32 passes of range deletes, and a snapshot is in the memory servers.

| Connections that pipeline counts | Added MiB | Slowest `SET` and `MSET` of another user, s |
| --- | --- | --- |
| 1 | 35 | 0.07 and 0.17 |
| 20 | 68 | 0.15 and 0.35 |
| 200 | 85 | 0.42 and 1.28 |

Each row is one run of 10 s without a failed command, on a busy host, in a build with `opt-level` 2.

**Its cost was a regression.** A pipeline of counts of small ranges had 8 in flight instead of 128. While 19 long counts ran on a thread, further counts waited, and failed at their timeout. An independent, model-run test measured that: with 200 clients that each ran one count at a time, 31% and 53% failed, where none had before. With 100 clients none failed. Pipelines of small counts were 8 to 12 times slower.

## A limit on pages instead of counts

A count had reserved 2 MiB for its whole duration, although it needs memory only while it reads a page. The worker now limits the pages of all counts together, and a count waits for each page with only its span.

- First pages have 8,192 entries together, and from 64 to 512 each. So a short count waits for no long one.
- 20 later pages run at a time, in the order of their requests.
- With more than 16 running requests, a count no longer cuts its range, since its share is one page anyway. At most 16 estimates hold their samples.
- A count that waits for its turn times out only if no count advances.

`serve` reserves 4 KiB for each count, and up to 30 MiB for the pages of all.

These are the counts that succeeded in 7 s, in three simultaneous runs of each build on a host with a load average of about 150. The memory servers had 1 ms of latency. The first two columns are release builds, and the last is the slower dev profile.

| Clients | No limit (55b4b4f5) | First fix | Now |
| --- | --- | --- | --- |
| 200, each with one count of 11,000 or 60,000 keys | 1,712 to 2,412 | 617 to 837, and 455 to 618 failed | 939 to 1,158, and none failed |
| 1 with a pipeline of counts of about 12 keys | 278,000 to 294,000 | 38,000 to 40,000 | 264,000 to 272,000 |
| 10 with such pipelines | 700,000 to 768,000 | 60,000 | 282,000 to 302,000 |

Pipelines of counts of 300,000 keys from 1, 20 and 200 connections added 37, 76 and 94 MiB, and no command of another user failed.

The first version allowed 32 later pages. It completed 1,489 of the long counts in one run, but an `MSET` of 500 KB beside them took 1.0 to 1.6 s, and one timed out. With 20 it takes 0.7 to 1.1 s, as with the first fix. Each round trip of a write waits for the processor time of all pages in flight, so the higher rates of the unlimited build are not available without starving writes.

**Cost.** Many long counts share 20 pages per round trip, and all short ones 128. Under such load, a count of more than 64 keys takes a second round trip.

**Tests.** `pipelines_of_counts_stay_within_the_memory_bound` added 353 MiB before the first fix. `the_counts_of_many_connections_run_together` and `a_pipeline_of_short_counts_needs_few_round_trips` fail with its reservation. `counts_that_wait_for_each_other_succeed_and_delay_no_short_count` and `counts_that_wait_for_each_other_time_out_if_none_advances` test the wait.
