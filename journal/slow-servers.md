# A slow memory server

## Problem

A memory server with 100 ms of extra latency was readmitted and shown as `up`. Every read waits for both replicas of its shard and every
commit for both in turn, so with 12 servers a sixth of all operations met it.

## Relief

| Option | Verdict |
| --- | --- |
| Move its primaries away | Reads still wait for it as the backup. |
| Drain it | It keeps two copies, but the server stays on the path of requests until its last shard has moved: minutes at full size, through the slow link. |
| Evict it (built, then removed) | Relief takes one epoch. Its shards have one copy for up to 30 s, as after a pause of 500 ms. |

The eviction is refused unless the pool gets its redundancy back without that server, and only one server is out for slowness at a time.

Simulated with 12 workers, 12 servers and links that are 40% busy on average, in `server_faults.rs`. The insert p99 is 61 ms without a fault. From 10 s
after the fault on, it was 53 ms with 100 ms of delay and 62 ms with a quarter of the bandwidth. At 400,000 ops/s on links of 0.43 GB/s, a quarter
of the bandwidth raised p99 from 36 to 55 ms, and the server stayed.

## Telling slow from busy

An overloaded link is as late as a slow one, and evicting it would only move the load. The rule is that a slow member is late with no more
bytes than a member that is not late.

- **"The only late member, unless it is the busiest"** came first. A saturated member then hid a slow one.
- **Bytes of the last 200 ms** were too noisy: a saturated link can complete no frame in that time, and looked idle.
- **Probing only while the worker is busy** missed closed loops, which post few verbs while they wait for the slow member.
- **Late in two thirds of the samples** missed a link that a quarter of the bandwidth had only just saturated, at three times the normal p99. A third
  is now enough for a member with clearly less load.
- **The same factor of three for a readmission** let 100 ms pass while the members had queues of 40 ms. A candidate is idle, so it now gets a margin of 20 ms.

## The eviction was removed

On [200 + 24 machines](large-clusters.md#paces-forecasts-and-the-eviction-of-slow-members), the rule above evicted running members at least
7 times in 3 pools, three times during bulk loads. About 10 s after one such eviction a single server was paused, and 9 of 3,668 shards had no
copy: one fault stopped the pool. The simulated pools re-replicated too quickly to show this.

The pool now only names a slow member. The second half of F7, normal latency after 10 s, is missed. It needs a way to take a member off the
path of requests that keeps two copies throughout.

## Open

A delay on the busiest member is not told from an overload, so the workers do not report that member. `status` still names it, by its own pings.
