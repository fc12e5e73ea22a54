# Hot leaves

## Problem

Every compute server inserts at the newest timestamp of each depot, so all of them want the same few
leaves. A commit takes three round trips under a lock. At about 90 µs each, one operation per
acquisition gives under 4,000 inserts per second and leaf, however many servers there are.

## Options

All three modes shared the commit path. Release 0.5.0 is the last in which the first two can be selected.

| Mode | On a held lock | Inserts per commit |
| --- | --- | --- |
| `spin` | Retry the `CAS` | One |
| `handover` | Queue locally, and back off against other workers | All of one worker's |
| `delegate` (chosen) | Send the operations to the holder through a [mailbox](mailboxes.md) | All of every worker's |

Reserving slots in an unsorted [ring with `FAA`](faa-ring.md) gave faster inserts and costlier reads. Not built: routing each
depot to one server, which the job rules out, and direct connections between compute servers, which cost about a frame per insert.

## Results

`single-tail` on 32 shared cores with 12 memory servers, one search per cell, held for 3 s. The limit on
p99 is 10 ms, and 100 ms for 200 compute servers.

| Mode | Compute servers | Inserts/s within the limit | p99, ms | Wire bytes per insert | Most completed in any probe |
| --- | --- | --- | --- | --- | --- |
| `spin` | 1 | 3,600 | 4.4 | 5,400 | 4,000 |
| `spin` | 16 | 2,000 | 1.9 | 13,000 | 4,000 |
| `spin` | 200 | 870 | 2.2 | 89,000 | 1,000 |
| `handover` | 1 | 470,000 | 1.9 | 129 | 840,000 |
| `handover` | 16 | None (76,000 missed it) | 19 | 3,900 | 490,000, at p99 133 ms |
| `handover` | 200 | 1,300 | 36 | 90,000 | 3,000 |
| `delegate` | 1 | 310,000 | 8.3 | 124 | 560,000 |
| `delegate` | 16 | 670,000 | 6.2 | 252 | 695,000 |
| `delegate` | 200 | 46,000 | 91 | 8,500 | 257,000, at p99 211 ms |

- Local batching alone gains a factor of 100 on one server. There the last two modes do the same work, so
  their two rows show the noise of one run.
- With 16 servers, `handover` still moves many inserts, since a batch grows while it waits. But the lock
  visits the servers in turn, so p99 is 15 to 26 ms even at 4,000 to 64,000 inserts/s. With 200 it is no
  better than `spin`.
- With `delegate` the lock stays where it is. The price is about 13 round trips per insert instead of 3,
  and one core that commits everything. That core limits the rate to at most a third of the 3 million aimed for.
- With 200 servers, 212 processes share 32 cores and each insert costs 5.9 frames, mostly polls. We had
  expected no loss against one server, because batches grow with the round trip. That ignored the CPU
  time of polling.

On the parcel mix, with 300 tails and 18 compute servers, the first version completed 1.21 million ops/s
(1.18 to 1.31) with `handover` and 2.71 million (2.04 to 2.92) with `delegate`, in three alternating
overloaded runs. The bytes per operation fell from 3,900 to 1,300.

## A holder that falls behind

On 64 machines, 2.2 million ops/s held, and 2.8 million fell to 1.0 million for good. The same chain explained
inserts that failed for 90 s after a failover, when the first worker to rejoin had taken nearly all 300 tails.

1. Senders took a slow holder for a stalled one, and then sent their backlogs one after another.
2. Each backlog spanned hundreds of shed leaves, so a commit carried 1 to 3 inserts.
3. The holder passed its lock budget and dropped even its tails. Its round trip grew, which forbade handoffs.

| Change | Reason |
| --- | --- |
| A holder counts as stalled only if its oldest operation takes much longer than the one before | Removes step 1 |
| A handoff names a successor, and redirects the senders there | Before, each sender read the 4 KiB leaf and tried its lock, so handoffs had to be rare. They now run at any round trip. |
| A tail always stays locked, and requests restart in order of submission | A backlog arrives in key order, at a holder that has its leaf |

With all of them and [those for large clusters](large-clusters.md), the backlog of a failover on 96 machines was gone
after 7 s. Two mistakes on the way: handing off every busy leaf moved 11,000 leaves that a backlog was
only passing through, and depots that began in one leaf shared one run, so they could not be separated.

A random successor often held a hot leaf already, and had to hand one on. A holder's own writes are a sample of every
other worker's load, so it now chooses among those that it delegates least to.

Each was later [switched off alone](ablations.md) in the simulator, at a round trip of 5 ms. In a *cold start*, 32 workers
that are short of CPU time begin with 100 depots in one leaf. In a *backlog*, a memory server pauses under load.

| Change | Scenario | With it | Without it |
| --- | --- | --- | --- |
| A slow holder is not stalled | Cold start, insert p99 | 249 ms (238 to 265) | 408 (284 to 1,544) |
| | Backlog at one tail, p99 and bytes per insert | 734 ms and 821 | 992 and 1,277 |
| | The same, failed inserts of 120,000: **its price** | 30,000 | 12,000 |
| A named successor, against only unlocking the run | Cold start, p99 and the longest insert | 249 and 833 ms | **209 and 348** |
| | The same with 150 workers | 250 and 1,702 | **210 and 387** |
| | Parcel mix over TCP at 5M ops/s, insert p99 | 7.4, 9.0 and one overloaded run | 17, 7.9 and 12 |
| A less loaded successor | Cold start, p99 | 249 | 251: no measurable gain |
| A tail always stays locked | Backlog at one tail, p99 | 734 | 734: no measurable gain |
| Requests restart in order | Backlog at 100 tails, p99 | 746 (667 to 793) | 809 (663 to 831): no measurable gain |

So only the first has a gain of its own in these scenarios, and the named successor lengthens the slowest inserts.

## Polling by 200 senders

With one tail and more processes than cores, the holder competes with the polls of its senders. A sender whose answers
take more than 16 round trips now pauses for a quarter of the excess. With 75 compute servers on 12 busy cores, at 50,000
inserts/s, that cut the frames per insert from 2.3 and 2.4 to 0.9 and 1.6, and p99 from 254 and 114 ms to 121 and 59.
The most completed fell slightly, from 182,000 and 186,000 to 169,000 and 148,000.

## What is left

One core commits everything for a depot. Inserts from many senders arrive out of order, so each leaf is committed
several times. A reorder buffer at the holder would write each leaf once, but there is [little to save](overload.md#one-overloaded-holder).
The [`FAA` ring](faa-ring.md) has the same limit in its drainer.

## Holders after the rewrite of the write path

The sections above describe 0.4. With paced links a holder should be on the home member that is the primary of its
tail, so ranges now move by a cost: the load of the candidate, plus a penalty if its home is another server. Senders
report their load and their delay with their requests.

**A holder no longer locks leaves for its senders.** It declines a key whose leaf it does not hold, and names the next key
that it does hold. Only a request that was redirected to a successor makes that worker take the lock. Under the
[late-write rule](late-writes.md) a new lock needs an echo, so serving such a request had become slower than declining it.

Each of these failed first, on 8 simulated workers and 4 tails (20,000 stores, a fifth of them to recent keys):

| Version | Handoffs | Retried operations | p95, round trips |
| --- | --- | --- | --- |
| The holder accepts any key, as in 0.4 | 46 | 8,024 | 34 |
| It declines, and a redirect replaces the holder of the sender's whole hint | 36 | 5,210 | 28 |
| A redirect carries its range, and a range needs 24 operations per interval to move | 4 | 196 | 14 |

In the first, the successor's own operations made the old holder lock the tail again. In the second, one hint covered
all four tails, because they had begun in one leaf, so one successor received all of them.

**Split-off leaves stay locked for 500 ms,** and the oldest go when the lock lists fill. With the 40 ms of a tail, one stall of
a worker made its backlog miss every held leaf. It then paid a lock and 4 KiB for every few inserts, and fell further behind. Six
workers on a busy host, offered 2.5M inserts/s, completed 0.94M with 1,260 handoffs and 1.8 million retries. With the longer time,
loads that are averaged over 8 intervals, and a handoff of the tail alone, they completed 1.96M of 2M with no handoff and 1,100
retries. The offered rates differ and these changes were not measured apart.

**A worker with a backlog is an expensive successor.** In an overload the reported loads follow the backlogs, so ranges moved
all the time. With 11M ops/s offered on a busy host, 3,670 handoffs and 4.3 million retries became 229 and 37 handoffs, and 1.1 and
0.5 million retries. The completed rate did not clearly change: 3.6M before, 4.1M and 3.4M after, and 5.2M for 0.4.1. A holder that
locks old leaves for a sender's backlog made no difference in the simulator, was undecided on 200 machines, and was not kept.

**A worker delegates only to a holder that keeps the lock for three more round trips.** A holder of a single commit is often gone
before a request reaches it, and its senders then wait for its lease to end.

**Only a long wait helps a merge.** With 200 workers, about 300 helpers and 100 sweeps contended for the sibling of one frozen
leaf, with 130,000 to 256,000 lock attempts in 3 s. The sweeps came from workers that had all started together. Spreading their first
step removed the contention: 184 attempts.
