# The data flow of a holder

## Problem

One tail saturated at 2.1 to 2.4 million inserts/s, which is about 430 ns per insert at its holder. On 200 machines the holder of the largest depot had no headroom at 400,000, in its processor
or in its link. The goal was 150 ns, and 3 million inserts/s at a p99 of 10 ms. Both were missed: a holder takes about 300 ns, and carries 3 million in two runs of three, at a p99 of 12 to 17 ms.

The [earlier profiles](holder-cost.md) were flat by function. By instruction they were not: most samples followed a load. On a machine whose other cores are busy, a load from memory took 268 ns, and the
shared cache held nothing. A commit of 7,500 inserts touches about 3 MB, so each pass that follows a pointer in the order of the keys misses the cache again.

## Method

Wall time on that machine was useless, so a local patch named the thread of the simulator while it polled the holder, and `perf` sampled `farleaf-sim --workload single-tail --workers 16 --rate 3M`.
The figure is the time of the holder per 1,000 of the rest of that process, which cancels most of the noise. Each is one run, and we trust them to about 10%. The simulator has no kernel, and the other workers
evict the cache of the holder between its turns, so it overstates the gains.

## Changes

| Change | Its own gain |
| --- | --- |
| Before | 440 per 1,000 |
| An operation contains its state, in 32 bytes. The leaf with most of a poll skips the sort of the router, and the sort of a commit distributes its words over buckets. | Two pairs of runs gave 18% less and 5% more, before we had the figure above. |
| The evaluation writes the answers as runs of consecutive requests, and the operations are dropped before the commit waits. A plain insert has its own instance of the evaluation. | 316 with the previous row. The answers had taken 74 ns of 920. |
| A leaf whose entries have one size is encoded straight from the tail, with fences as numbers (`format/uniform_leaf.rs`). | 283. By itself the split takes 29 to 35 ns per entry, against 68 to 84. |
| A put that is like the previous one omits its lengths and the shared prefix of its key. The writes of the holder itself share their memory, and the sort loads each key once. | 233. A request has 27 bytes instead of 37, and the mailbox 68 bytes per insert instead of 91. |
| The cycle shrinks until a sender has about 192 requests in it. | Offered 2M on a noisy host, p99 was 7.0, 7.2 and 438 ms, against 13, 67 and 430. Offered 3M it completed 2.58 to 2.78M, against 1.84 to 2.05M. |

## Result

`bench --workload single-tail --memory-servers 12 --compute-servers 16 --pin --entries 1M --ramp`, with steps of 2 s on 32 cores, without LTO and without the redo log. Each cell has three runs.
The first two rows alternated on one host, which withheld processor time in four of the six runs. The last two alternated on another. No answer was wrong in the runs of the first host that ended.

| Build | p99 in ms at 2M | At 2.5M | Completed when offered 3M | Offered more |
| --- | --- | --- | --- | --- |
| `55b4b4f5`, before | 16, 38, 606 | | 1.47M, 2.15M, 2.18M | |
| These changes | 7.0, 7.2, 438 | | 2.58M, 2.63M, 2.78M | 2.55M, 2.62M, 2.65M of 4M |
| `27040218`, which also has other changes | | 7.6, 9.1, 9.2 | 2.57M, and all at a p99 of 12 and 17 ms | 2.21M, 2.41M, 2.69M of 3.6M |
| That with half commits, see below | | 8.7, 8.8, 11.9 | 2.72M, 2.74M, and all at 28 ms | 2.61M, 2.74M, 2.80M of 3.6M |

The effect on the parcel mix was not measured by itself. Its commits have about 25 inserts, so their fixed costs matter more, and those did not change.

## What failed, and wrong guesses

- **We expected 250 ns and 4 million inserts/s from the profile of the simulator.** Without the shorter cycle, the first four changes completed no more than before on the noisy host. The cost that decides
  a saturated run is that of a backlog, which is about 1.5 times the usual one. Its queue is five times as long, and 80% of the leaves get a second commit.
- **Shortcuts in the general encoder gained 8%.** We gave it the common lengths of the entries and a buffer without checks of its capacity. A block still took about 190 cycles to plan, spread over the
  slices of its fences. Only a path without those slices paid.
- **Shorter requests enlarged the windows,** which count bytes. A paused holder then left more writes with an unknown outcome, which a test caught. A request now counts with a minimum length.
- **Half commits raised the rate of a backlog, but perhaps also its probability.** A watermark always passes an eighth of the senders, even if all are equally fast. A commit that takes only half of the
  operations below it leaves them time to send more. In the simulator that cut the second commits by 60%, and the bytes of commits from 82 to 71 per insert. We also read no ring ahead during a backlog, which
  by itself cut the mailbox from 66 to 61 bytes. The table has both on real cores, and two scenarios of overloaded holders failed with them. They are in the commit "Commit half of a backlog at a time, and read no ring ahead meanwhile".
- **Stopping at the last key of the slowest sender** did less: 77 bytes. We infer that this sender has nothing queued after such a commit, so the next one passes it. With 64 senders on the slow network,
  single runs of all these variants gave 67 to 92 bytes in no consistent order.
- **The answers needed no new message.** A run is one byte per request, written by one `resize`, so the senders did not change.

## What stands in the way

The holder takes about 300 ns per insert at 3 million. No part is large. In a profile of real processes with a backlog, on the busy machine, the kernel had 15%, copies 6%, the sort 6%, the evaluation 6% and the
allocator 5%. The holder also runs a sixteenth of the load generator. With `--batch-interval 500us`, two runs in three had a p99 below 10 ms at 3 million, and one completed 3.6 million.

We did not build state per request instead of per operation. With 200 senders a request has fewer inserts than a commit has leaves, so its runs would have a length of one wherever an insert is late.

Striping a range over several holders was not built either. Besides [empty linked leaves](overlapping-commits.md#why-a-range-is-not-striped-over-several-holders), we considered builders: senders route by the forecast to
workers that encode and write whole leaves, and the holder of the tail only links them. Readers would not change. But a node that one lease has claimed and another links needs a new rule in the recovery of both.
