# Overlapping the commits of a tail

## Problem

A tail started its next commit only when the previous one had reached its primary. A fast tail splits in every commit, so that took the processor time of the whole batch, a round trip for the new nodes and
one for the backup. On 16 + 24 virtual machines a holder of 310,000 inserts/s was inside such a commit for 94 to 100% of the time, with a third of its core idle. With a redo log each step also waits for two syncs.

## Decision

Once a commit is encoded it cannot fail, and it needs the lock but not the latch. So the next batch is evaluated, split and written to its new nodes meanwhile. Both commits post their writes to the backup
in order, and to the primary too. The servers see no new state, since a backup could always be several commits ahead of a primary whose frames are late. Any other user of the latch waits until all are published.

## Result

| Insert p50/p99 in ms, one run each | Before | After |
| --- | --- | --- |
| Simulator, parcel mix at 6.5M from 20 workers, syncs of 1 ms, up to four commits | 15.9/25.6 | 14.0/22.0 |
| Simulator, one tail at 3M from 16 workers, 30% of the processor time, up to four commits | 11.8/17.4 | 10.0/14.6 |
| 32 cores, `--durable`, 20 compute servers, 2 s at 3M | 11.0/29.4 | 7.4/25.3 |
| The same at 4.5M | 11.4/54.8 | 9.7/52.2 |
| The same at 6M | 14.9/45.1 | 10.8/27.7 |
| 32 cores, one tail at 2M from 16 compute servers | 9.7/53.8 and 7.4/22.0 | 5.8/60.9 |

One tail still saturates at 2.3 to 2.4M inserts/s there, since that limit is the core of its holder.

## Mistakes

- **Four overlapping commits slowed the recovery of a saturated holder.** Each commit costs frames, and a backlog that had drained in 4 s did not drain in 6. Two commits suffice for the two steps.
- **A tail that merges backlogs gains nothing.** Its next commit needs the writes that follow the answers, so an overlap only committed small remainders. It then overlapped only if the size of a commit had cut the batch, until [a larger backlog](largest-range.md) showed a gain.
- **Small commits overlapped too.** With four repeatedly paused holders of slow tails, the longest insert then took 2.3 s, against 1.8 s without any overlap. We did not trace why. A commit now
  needs 16 operations to overlap, with which that test passes. The figures above are from before that rule.

## Why a range is not striped over several holders

The holder of 400,000 inserts/s was 50 to 58% busy on 200 machines, where the median worker was 37%. It fell behind because of this chain and after [handoffs](tail-takeover.md), and not for lack of a core.

Striping needs leaves that are linked while they are empty. Readers rely on one tail whose left link proves which leaves exist and whose newest block a clock predicts. With stripes, a newest-first scan
would need an upper bound that every holder publishes before its keys, which is one more replicated write per commit. One core has [since](holder-data-flow.md) come near 3M inserts/s.

The profile of a holder is flat. Of about 430 ns per insert, splits take 93, the kernel and copies 80, two sorts 66, the evaluation 62, its own inserts 55, passes over the queue 33, and requests and answers 23 each.
Skipping the first sort for the requests of a busy tail completed 2.09 and 2.18M per second, against 2.17 and 2.18M with it, and was not kept.
