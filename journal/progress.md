# Progress: waits without an end, and waits without a reason

## Problem

No answer was wrong, but three of 830,000 seeds failed a check of progress, the [review](review.md) had left
three unbounded waits open, and one write of the [audit](audit.md) took 2,003 ms although the locks were free
after 1.1 s. The figures are from the simulator unless they name the audit.

## A merge that nobody finished (seeds 1183790 and 3304218)

In both, a drain and an eviction removed both records of the merge before its recovery had reached them: every
new epoch restarted that recovery. That leaves the merge to the sweep, as designed. The sweep took one *parent* per
step, and up to 64 of its children. With 4 children per node it was 16 times slower than intended, and long keys
have the same effect on full-sized nodes. The suspected backoff to 800 ms was not the cause.

A step now passes over further parents until it has read 64 children. A parent of more than 32 children is
still one step, so the idle cost of a usual tree is unchanged. `repairs.rs` sweeps 6,000 keys within 50 s.

Not built: a recoverer could copy the records into its own lock lists, which are on the current members. Several
ended leases could then fill those lists, and the sweep would still be needed when no worker is alive.

## A scan that timed out in a full pool (seed 2234507)

The pool had 159 unposted leaves, and there were three causes.

| Cause | Fix | Effect |
| --- | --- | --- |
| The compaction found an unposted leaf, failed to post it, and queued itself again at once. Up to 16 such loops ran for good, and kept the leaves of the chain locked. | It continues only if the post succeeded. | 12,206 failed posts in 60 s fell to 8. |
| An ascending scan reached each leaf from the right end of the chain, which is quadratic. | It keeps its reads of the nearest 64 leaves that it has passed. | With 128 unposted leaves, 1,624 keys take 415 RT. Without this fix, 1,113 of them took 2,570 RT. |
| After 32 links a reader asked the holder. There was none, so the request walked the same links under locks, timed out, and the reader began again at the parent. | A reader that finds the next leaf neither locked nor posted keeps following the links. | 850 RT without this fix. |

Checking for such a leaf *before* the request to the holder raised the reads at a moving end to 101 round trips,
above their bound of 100. The two now run side by side.

## Shards without a backup

Such a shard stays unwritable for a whole session. Every wait for it that held a lock or a bounded position spread
the stall to other shards. `degraded.rs` has a pool in which about 60% of the shards are in that state.

| Wait | Effect | Now |
| --- | --- | --- |
| A post waited for its parent, and all writes wait once too many nodes are unposted. | The third round of 6,000 inserts had no success. | A commit of a node without a backup fails at once, so the post is abandoned. Five rounds have 2,157, 2,013, 2,013, 2,013 and 1,575 successes. |
| The allocator took an unwritable table if its first 16 probes found no other. | By the code, one such claim stopped every allocation. | It skips tables without a backup, and probes all tables before it takes one that is being copied. |
| A load or a range delete waited under the lock of the leaf, also after its timeout. | Tasks without a bound. The 32 passes of range deletes were used up: rounds of 60 had 23, 0 and 0 successes. | They wait without the lock, and end with their requests. |
| The overwrite of a large value waited for the table of the old one, under the lock of its leaf. | By the code, each kept one of the bounded runners. | It fails with `PoolFull`. |
| A read that had stopped waiting for the holder stayed queued, and was delegated and retried. | Work and memory for nobody. | It is dropped wherever a timed-out write is. |

A script then ran random workloads through such a pool and its repair. More than one seed in ten left a leaf locked: a load or the
sweep had taken its lock, which was kept for the runner that waited for the shard. In 2 of 2,000, a post waited for a
half-finished merge of its parent or of the node that it replaced. Such posts are abandoned too, and the 2,000 seeds pass. The test runs 60.

Abandoned posts alone would let the chain of left links under a tail grow for as long as the inserts last, until
its reads time out. So a worker remembers each parent that can take no child, and refuses splits below it. A parent
that is full and may not split becomes such a parent too. Each worker thus adds only its commits in flight to a chain.

## After the lease of a paused holder has expired

| Step | Time |
| --- | --- |
| The memory server notices the expiry | up to 62 ms, a sixteenth of the lease timeout |
| A worker sees the new table version | its next frame. One that only waits for answers polls every 62 ms by then. |
| A sender revokes the lease, reads its mark and drains its inbox | about 8 RT, by the code |
| The first writer takes the lock and rolls back | 3 RT |
| The backlog of one second is committed | depends on the load |
| **A waiter for a lock notices that it is free** | **up to 500 ms per lock** |

The last was needless. A waiter polled the lock word ten times between two requests to the holder, with a backoff
that had reached 50 ms during the pause, and stopped only at a word of 0. When another worker took over the leaf first, the waiter
polled that worker's lock without asking for it. When it did ask, the holder left the leaf unlocked for 6 RT, and
the backoff slept through that. Large values, range deletes, loads, posts and merges all wait this way.

A waiter now stops polling when the holder changes or ends, polls without a backoff after each request, and repeats the
request at least every 100 ms. The longest write during a pause of the busiest holder, over 12 seeds:

| Workers | Round trip | Writes per ms | Large values | Before | After |
| --- | --- | --- | --- | --- | --- |
| 8 | 0.5 ms | 4 | 1% | 1,392 ms | 1,088 ms |
| 8 | 3 ms | 2 | 1% | 1,340 ms | 1,268 ms |
| 8 | 0.5 ms | 10 | none | 1,105 ms | 1,105 ms |
| 24 | 0.5 ms | 30 | none | 1,063 ms | 1,065 ms |
| 8 | 3 ms | 10 | none | 1,234 ms | 1,234 ms |
| 24 | 3 ms | 10 | none | 1,373 ms | 1,434 ms |

With real processes, `farleaf-audit run --duration 100s` ran both versions on each of 20 machines of 8 cores, in alternating
order and with one seed per machine. The later version also has the other changes between the two commits.

| Commit | Compute faults | Longest write of a run during one: median | Range |
| --- | --- | --- | --- |
| 796e997 | 236 | 1,274 ms | 1,095 to 1,744 ms |
| 834a83e | 234 | 1,084 ms | 1,059 to 1,116 ms |

No run found a violation, but in one run of 796e997 a key had too many concurrent operations to check. The write of 2,003 ms
was on ten machines, and was not reproduced. This wait probably explains it.

## What the next million seeds found

1,089,000 seeds from 10,000,000 on f67125d had five failures, all of progress.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 13121181 | Four lookups timed out. | **My fix above.** The hint of a tail led them in a cycle, from which the request to the holder used to rescue them. The stale link in that cycle looked like an abandoned chain. | A reader stays on a chain only while nearly all of its misses are one unbroken run of links. The cycle has been fixed too, so a unit test of the weights covers this bound. |
| 10603442 | A scan timed out after 5 s of empty leaves. | A page without an entry cannot end, since its caller resumes after the last key. | Its timeout starts again while its cursor advances. |
| 11606243 | Range deletes took more than 60 s, with 5 entries per node and no cache. | A pass emptied four parents at a time, however small, and each cost a descent. | Up to 64 children at a time: 125 parents took 649 RT instead of 1,011. Left links between the parents: 366 RT. |
| 14001854 | One range delete took 70 s beside descending inserts. | It followed the leaves of one child leftward, one at a time, and the inserts added them faster. | It takes leaves from both ends in turn, and asks the holder for the first key. See below. |
| 10102454 | A write lost its lease "after the last fault". | The simulator's. An eviction was chosen after `status` had reported a healthy pool, so the readmission fell into the final requests. | [In the check](#an-eviction-after-the-last-fault). The write reported its unknown outcome correctly. |

The time at which a delete of all keys ended, over four seeds. It began at about 0.1 s, beside 20,000 descending inserts
from three workers with 16 requests each:

| Design | Time |
| --- | --- |
| From the right | 9.5 to 22 s, always after the last insert |
| From both ends in turn | 0.3 to 24 s. The leftmost leaf moved faster than its lock could be taken. |
| The same, from the first key that the holder reports | 0.3 to 0.7 s |

With 64 requests per worker, the inserts are faster than the delete, which then ends after them, at 0.8 to 2.8 s instead of 6.7 to 19 s.

With these fixes, 1,138,000 seeds from 20,000,000 on e17d409 had one failure: 20714437 is the race of 10102454 again.

998,000 seeds from 30,000,000 on e8b6750 had two, 30016884 and 31704534. In the second, which was traced, a range delete read a parent whose only
leaf then split into 500, and emptied those one after another. After 8 leaves it now leaves the rest to its next walk, which reads the parents again:
250 leaves take 398 RT instead of 1,100. The first shows the same slow, serial commits.

## An eviction after the last fault

In seeds 64476, 10102454, 43415715 and 43904139, an eviction was chosen 170, 131, 105 and 92 ms after a partition of that server had
healed. `status` does not show a vote, so `wait_for_recovery` had already returned, and the readmission ended a lease during the final
requests. The check was wrong: that readmission is part of the recovery from the fault.

| Option | Result |
| --- | --- |
| Always call `wait_for_recovery` again before the final requests | Rejected in an independent review, as less strict. It would accept an eviction without a fault, and up to 40 s of further configuration changes. Its verbs would also change the end of every seed. |
| Wait only if the last episode had a `Memory` fault, an eviction was chosen within 500 ms after it healed, and the epoch has risen by exactly one. A second eviction during the wait fails the seed. | Chosen. It posts no verb to decide, so every other seed runs as before: seeds 0 to 1,999 print the same totals and coverage. |

The four seeds pass, and so do seeds 0 to 99,999, of which only 64476 takes the wait. The product is unchanged: a request that outlasts the
1 s for which a planned change waits still loses its lease.

## A write of a crashed worker that settled late (seed 41114366)

1,022,000 seeds from 40,000,000 on 6bd7f83 had five failures. Two were the late evictions above, and the other three follow.

A write became visible 2.3 s after its sender had crashed. Its holder had begun the commit 0.2 s before the crash, and then waited
2.36 s for new nodes. The crash explained half of that. Reading the code showed a third cause, which no seed had found.

| Cause | Fix | Script in `allocation.rs` |
| --- | --- | --- |
| Every task polled the lock of a table by itself, so a refill starved behind tasks of its own worker. | One task per table commits all queued updates. | The slowest of 100 concurrent overwrites of large values takes 23 RT instead of 307. |
| Nothing looked at the senders of a batch once it was applied. | A commit checks its operations just before its first write, and is cancelled if one has expired. | With all tables locked, neither the write of a crashed sender nor one that has timed out appears later. All did before. |
| A holder watched only the workers to which it had sent something. It never noticed the end of a sender whose first write was still queued. | It watches a sender from its first request. | The write appeared 2 s after the crash before, and never now. |

The options for the check:

| Option | Result |
| --- | --- |
| Allocate before the batch is applied | Not built. The number of nodes is known only after the split, and large values and the claims of replaced values wait for tables too. |
| Check before the write to the backup | Not built. By then the shed leaves are written, and other operations are queued on them. After a cancellation, those would lock a valid node that nothing links. |
| Check after the allocation, before the shed leaves are written | Chosen. The rest of the commit takes 3 RT and no lock. A commit that has not waited pays one comparison of times. |

A delegated write cancels a commit at three quarters of the timeout, and the cancellation declines all that are older than half of it.
With one threshold for both, each write of an old backlog would cancel the commit once. A local write cancels it once its failure has been reported.

One gap remains, and the manual states it: a write that is slow to *reach* its holder can take effect after its timeout. The holder
could date it by its last empty poll, but that misses the time in the sender's buffers. Only comparable clocks would close it.

## A lease that was not released (seed 42812322)

Recovery repaired 56 intents one after another, at 0.77 s each, and a new recoverer started again at the first. It now lists the claims
of all tables first, and repairs 64 nodes at a time. One bound covers all tables, since nested bounds would multiply the locks.
Each decision is stored at once, which the combined table updates make cheap. After a crash in 16 merges, recovery takes 105 RT instead of 640.
After one in 16 loads, whose claims were already repaired concurrently per table, it takes 348 RT instead of 631.

## A node that the sweep never reached (seed 43304666)

The unposted node was at level 3 of 9. A log of the sweep's position showed that each of four sessions of 50 s ended at
level 2. The last two had started at the first key of level 1, because the start came from a cache of 4 KiB, and each small parent cost a descent.

A session now starts at a random child of a random descent, at any level. It goes from right to left, so left links replace the descents.
In `repairs.rs`, 16 sessions of 12 s without a cache finish a merge at the start, the middle or the end of the tree. They missed the middle before.

## Smaller waits

| Fault | Fix |
| --- | --- |
| A load or a range delete that met a frozen node, whose right sibling had no backup, tried to absorb it for the rest of the session. | `acquire_node` fails after the timeout. Recovery still retries, since it must know whether a node is linked. |
| Requests for fences were tasks that no limit counted. | They count toward `max_pending`. |

The probes of the allocator and the restart of a runner that a write joins now have scripts in `degraded.rs`, which fail without those fixes.
