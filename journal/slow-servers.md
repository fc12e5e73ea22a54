# A slow memory server

## Problem

A memory server with 100 ms of extra latency was readmitted and shown as `up`. Every read waits for both replicas of its shard and every
commit for both in turn, so with 12 servers a sixth of all operations met it.

## The first relief

| Option | Verdict |
| --- | --- |
| Move its primaries away | Reads still wait for it as the backup. |
| Drain it | It keeps two copies, but the server stays on the path of requests until its last shard has moved: minutes at full size, through the slow link. |
| Evict it (built, then removed) | Relief takes one epoch. Its shards have one copy for up to 30 s, as after a pause of 500 ms. |

The eviction is refused unless the pool gets its redundancy back without that server, and only one server is out for slowness at a time.

Simulated with 12 workers, 12 servers and links that are 40% busy on average. The insert p99 is 61 ms without a fault. From 10 s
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

## Avoiding it without a change of epoch

The goal was relief that keeps two current copies throughout, so that a wrong verdict costs only time.

| Option | Verdict |
| --- | --- |
| Swap its primaries with their backups, and move its hot shards | Not built. A swap needs a rollback first, or a read could see a value that one failure erases. With the moves that is four epochs, each of which ends all sessions and waits for the slow member. |
| Keep it as the second copy of the groups that are not copied yet | Not built. It uses the reserve, copies the whole server, and a lost primary would be assembled from two servers. |
| Keep sessions across a planned change | Not built. Stopping only the moving shards has [failed before](moves.md#options). |
| **Each worker avoids it by itself** (chosen) | No consensus, no copy and no new session. Scattered writes to its shards stay slow. |

[Membership](../docs/design/flow-control.md#a-slow-memory-server) has the rules. The clean word costs one write of 8 bytes per lock that writes, and a read
of a backup two more reads of 8 bytes. A third of the random seeds avoid random members all the time, to show that no verdict breaks a promise.

Simulated with 200 workers, 8 servers and 240,000 ops/s, in `large_fleet.rs`. The p99 is that of inserts, from 10 s after the fault on:

| | No fault | 100 ms of delay | A quarter of the bandwidth |
| --- | --- | --- | --- |
| p99, ms | 209 | 217 | 246 |

It was back after about 6 s. What failed on the way:

- **Repeating a read only when it reached the head of its queue.** Reads of groups with a lock then waited for the primary one at a time, until they timed
  out. A task now posts the repetition, and the read moves to the queue of the primary.
- **Pings as the measure.** They wait for the pace, so with a median of 55 ms a delay of 100 ms was seldom three times that. The round trips of the
  frames that are sent anyway have no such wait.
- **A moving average of the round trip.** A real server that was stopped for 100 of every 105 ms answered many frames quickly in between, and throughput
  stayed below a fifth for 5 s. With the mean weighted by length, and a verdict after 1 s for a gross delay, that was 2 s.
- **The rule for telling slow from busy,** for holders. Their busiest link leads to their own tail, so 4 of 200 workers never reached a verdict, and those
  were the ones that had to move the tails. They now adopt the verdict of the majority.
- **Treating a holder with a slow home as a slow worker.** It dropped its tails, 200 workers raced for them on the slow server, and inserts took up to 20 s.
  It now hands them off.
- **Merging the empty rest of a relocated leaf at once.** The merge sometimes took the new leaf back.
- **Letting a new verdict replace an old one.** The relieved member looked prompt, so the next weakest took its place, and the load came back.
- **Letting no verdict replace one of the last 20 s.** A link that was merely busy in a cold start was avoided, and a server that then got 100 ms of delay was not. A verdict now keeps its round trip, and yields to twice that.

## Whether each part is needed

On [200 machines](cluster-flow-control.md), 25.6 million reads of a backup were repeated and 12.9 million were served, with no injected fault. So each part was switched off alone, with 16 simulated workers,
12 servers and 300,000 operations per second. Each cell has the p99 of inserts and of lookups in ms, from 10 s after the fault, and is one seed.

| Variant | 100 ms of delay on one server | A quarter of 40 MB/s on one server | A third of the servers stall (`--network noisy`) | Bytes per operation there |
| --- | --- | --- | --- | --- |
| All parts | 41, 12 | 49, 14 | 190, 97 | 601 |
| No reads of backups | 41, **178** | 45, 14 | 201, 96 | 545 |
| No relocation of tails | **590, 201** | 46, 15 | 203, 99 | 616 |
| No avoidance at all | **614, 199** | **369, 121** | 203, 97 | 555 |
| All parts, and a dirty group is remembered | 45, 12 | Not run | 162, 84 | 527 |

**We expected to delete all three, and each is needed for one slow server.** Under stalls they gained nothing and cost 8% of the bytes, because the workers avoid different servers, so the tails stay where a
reader avoids them. A worker now reads a group from its primary for 250 ms after a repetition. That cut the repetitions there from 75,900 to 2,000, beside 42,000 served reads. The last row also has
the [changes of the handoffs](hot-range-ownership.md).

## A witness and a forced recovery

A witness proves the epoch only if the pool never drops both copies of a shard, and `recover --force` does. In the simulator the recovery finished 70 ms
after its change was chosen, while a worker that reached only the two missing servers still had its session. That worker read an overwritten value of a key that had
survived. Without avoidance it read 11 to 21 of 60 keys stale too, but only in the lost ranges and after `--accept-loss`.

| Option | Verdict |
| --- | --- |
| More witnesses | Any member can be the only survivor, the avoided one too. Each read would wait for the slowest of them. |
| No witness | Reads wait for the slow member again, and the lost ranges stay stale. |
| **The recovery waits until such a session has ended** (chosen) | It covers both cases and costs requests nothing. It needs clocks of about the right speed, since no message reaches that session. |

## Open

- A parent that takes downlinks is never clean, and is not relocated. Its readers still wait for the slow member.
- A member with too little bandwidth gets its load back after 20 s, then 40 s and so on, and is slow for a few seconds each time.
- It has not run on many machines.
- On one machine at 5M ops/s, a server that was stopped for 100 of every 105 ms was avoided after about 2 s, and p99 was 5 ms again after 11 s. A second run
  was overloaded before the fault, and never cleared its backlog.
- With 150 to 350 ms of delay, [inserts wait for seconds](bug-inserts-with-slow-member.md).
