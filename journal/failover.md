# How long a lost memory server stops requests

## Problem

Reads should resume 200 ms after a memory server is killed and 1 s after it falls silent. They took 213 and
950 ms in the median, and up to 3.1 s. All real figures here are from `farleaf chaos --rate 125k` on 8 cores,
which that load keeps about 90% busy, while other work saturated the other 24. Each is the median / maximum
of 3 to 7 faults, so small differences are noise.

## Where the time went

| Step after a kill | Before | After |
| --- | --- | --- |
| Until the next configuration is chosen | 80 to 110 ms: close the session, connect again, open a lease, wait 40 ms for the other voters, vote | 14 to 25 ms: vote under the lease that is already open |
| Until the last worker has joined | Not logged | 20 to 70 ms more, on connections that were opened during the vote |
| Until the backlog is gone | Reads waited behind stalled writes, and behind 200 MB of zeros | About 50 ms |

## Changes, in order

| Change | Reads after a kill, ms | After a pause |
| --- | --- | --- |
| Before | 296 / 336 | 1,170 / 1,393 |
| Vote within the session, silence timeout of 500 ms, separate admission of reads and writes, and recovery reads only the used prefix of a lock list. Each alone is below. | 213 / 274 | 865 / 1,008 |
| Sessions keep reading through planned changes | 198 / 226 | |
| Zero only the tables and lock words of a reused extent | 132 / 200 | |
| All changes below too, in a run of 7 minutes with every kind of fault | 92 / 106 | 800 / 875, and 891 / 992 after a cut |

The changes of the second row, [switched off alone](ablations.md) in the simulator, with 60 workers, 12 servers and a round trip
of 3 ms. Separate admission has its figure under [the outliers](#the-outliers).

| Variant | Longest read after a kill, ms | After a pause | MB sent and received in the 1.5 s after a kill |
| --- | --- | --- | --- |
| All changes | 73 | 650 | 53 |
| Vote only after joining again | 154 | 766 | 53 |
| Silence timeout of 600 ms | 73 | 806 | 53 |
| Read whole lock lists | 73 | 650 | 234 |

The simulator gives the longest read at larger sizes, with 12 servers and a light load. It models no bandwidth.

| Workers | Round trip | Kill | Pause | Restart at once, with readmission |
| --- | --- | --- | --- | --- |
| 200 | 3 ms | 59 ms | 667 ms | 59 ms |
| 200 | 11 ms | 228 ms | 788 ms | 226 ms |
| 1,000 | 5 ms | 107 ms | 699 ms | Not run |

A failover takes about 20 round trips, so 200 ms is out of reach at 11 ms.

## The outliers

| Symptom | Cause | Change |
| --- | --- | --- |
| Reads blocked for 5 s in `successive-losses` | Writes that waited for a backup filled the one limit of running requests, until they timed out. Any stall of writes did that. | Reads and writes have a limit each: 5,287 to 388 ms. |
| Failovers grew slower as a run went on | After a readmission most free extents had been used before, and each copy zeroed all of its extent. | See above. A checksum is bound to its pointer, so old nodes do no harm. |
| Reads blocked for 1.2 to 1.6 s by a readmission, with 200 simulated workers | A worker closed its session and waited without one for the slowest worker, or for the takeover of a preempted proposer. | It reports that its writes are done, and keeps its session: 59 to 226 ms. |
| A few reads waited for seconds | After 12 misses a read asks the holder, whose commits waited for a shard. | The request times out, and the reader follows the links for longer each time. That is only a partial fix. |
| Writes took 0.9 to 1.9 s when their holder was cut off for 540 ms and kept its lease | Each delayed frame raised the holder's average round trip by a fifth, from 0.3 to 148 ms in all. Its waits and its admission follow that average. | A sample is bounded by the average at the time of sending: 0.67 to 0.95 s in six runs. |

Commit `de7fcc5` was suspected, and was not tested alone. None of these causes depends on it.

`chaos` saw none of the last kind, because its measures end at the first quiet 50 ms. It now also reports the
longest read.

A readmission right after the re-replication stopped the writes again before their backlog had cleared, and tail
inserts took up to 1.9 s to resume. It now waits 1.5 s unless a shard needs the server, and they took up to 0.5 s
after a restart.

## A slow server is not a lost one

With the first version, 200 real workers evicted an overloaded server after 500 ms: it has one queue for all
connections, so most of them saw the same gap. The timeout now follows the longest recent round trip, and an
eviction for silence needs three quarters of the workers. That costs about 50 ms after a pause, and more when a
compute server has failed too, since idle workers must then vote.

## What failed

- **Starting writes during a vote.** They were in flight when the epoch rose, and had unknown outcomes.
- **A takeover after a random delay.** 200 workers preempted each other's ballots 74,000 times in 30 s. They now
  take over in the order of their slots.
- **Counting free scratch slots on any member.** A newly admitted member has none in use. Twelve epochs in 3 s
  then took all 64 slots of the others in one simulated seed, and no worker could join to release them.
- **A slow start for the writes of a new session**, from 128 and doubling every 100 ms. Reads after a pause went
  from 753 / 805 to 692 / 725 ms, but tail inserts from 833 / 1,601 to 1,079 / 1,974. It was dropped.

## At peak load

At 4.5M ops/s on 32 cores, the longest read after a kill took 816 ms. `farleaf bench --fault` made that one command, and
[defines](../docs/tools/bench.md#faults) the times below.

**The first guess was wrong: detection and consensus do not wait behind the requests.** On 8 cores near saturation every
worker had joined the next epoch 15 to 45 ms after a kill, and up to 133 ms when it was overloaded. On 32 cores the median worker
joined 525 to 550 ms after a pause, which is the silence timeout. Control traffic got no priority. The time goes to the copies.
With 300 tails and their parents, nearly every lost shard is urgent, and each worker had 8 MiB of them in flight. The round
trip rose from 0.15 to 4 ms, and the reads that take dozens of round trips took hundreds of milliseconds.

Each row has three alternating runs on 8 cores with 6 memory servers and 6 workers, at 1.1M to 1.4M ops/s. Other work slowed
those cores by up to a third, differently for each row. Times are in ms after a kill.

| Change | Reads resume, before | After | Writes resume, before | After |
| --- | --- | --- | --- | --- |
| A window of 1 MiB for all copies of a worker | 364, 408, 564 | 121, 129, 148 | 1,330, 1,847, 2,290 | 958, 1,498, 2,134 |
| A tail waits for the copy of its parent | 43, 51, 80 | 33, 45, 94 | 170, 226, 458 | 268, 280, 417 |
| Markers are watched apart from the copiers, and a shard is locked only with room in the window | 93, 117, 125 | 95, 132, 165 | 992, 1,553, 1,944 | 833, 1,511, 2,125 |
| One background copy per member while writers wait | 56, 70, 117 | 48, 51, 99 | 454, 479, 531 | 301, 349, 450 |
| The same, after a pause | 729, 827, 841 | 723, 724, 744 | 1,714, 1,849, 1,879 | 1,627, 1,664, 1,898 |

Only the window has a gain beyond the noise. The next two stay for what they rule out:

- With copies slowed on purpose, reads waited as long as the writes, 5 s and more, with 2.8 million steps to the left and 29,000
  timed-out requests to holders. A tail had gone on shedding leaves that its parent could not take. With fast copies, the longest
  read was 39, 55 and 223 ms without the wait, and 30, 82 and 112 ms with it. The slow copies were not repeated.
- A worker whose copiers were all busy did not notice the shards that others had finished, and could hold five copy locks with
  room for one copy.

**What failed:** one copier per worker with one or two chunks in flight. Writes took 5 to 10 s to resume. A window of 2 MiB
had no consistent effect on the writes, and reads resumed after 45, 124 and 136 ms instead of 48, 51 and 99.

Single runs of commit `e8b6750` on 32 cores, with 100M entries, 12 memory servers and 24 pinned workers. They also include
changes to the read and write paths, and the [deferral of moves](moves.md#moves-under-a-backlog).

| Fault | Rate | Reads resume | Longest read | Writes resume | 80% of the rate | Lowest second afterwards | Redundant |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Kill | 6M | 195 | 473 | 1,172 | 300 | 99% | 879 |
| Kill | 7M | 209 | 482 | 1,020 | 400 | 101% | 954 |
| Restart | 6M | 312 | 273 | 1,288 | 200 | 95% | 1,009 |
| Pause | 6M | 929 | 2,045 | 2,368 | 900 | 90% | 1,808 |
| Pause | 7M | 894 | 1,356 | 2,126 | 1,000 | 101% | 1,750 |

## The order of resumption

At 7M ops/s, the last writes still took about 2 s after a pause. A trace of every worker, at 5 ms, suggested four causes:

| Cause | Change |
| --- | --- |
| A new epoch ends every lock. The first worker to write locked nearly all tails, and served the whole pool until it had handed them off. | *Keep*: each worker locks the tails that it held before. |
| The writes of the backlog start urgent copies and shed leaves while the reads are still under way. | *Delay*: they wait for those reads, for at most 100 ms. That also gives the holders time to lock. |
| Thousands of running reads lengthen every round trip, and a copy or a write takes dozens. | *Limit*: 1,024 reads run at once while shards are copied. |
| A reader asks a holder that is waiting for a copy. | *Follow*: it follows the left links meanwhile. |

Commit `89be817` has a switch for each, and the trace. It is in the history of the main branch, which has none of its files. These runs have them on top of `930c839`, with thin LTO, 100M entries and 7M ops/s.
The variants alternated. Each cell has three runs, in ms.

| Variant | Writes resume after a kill | After a pause | Reads resume after a pause | p99 across the pause |
| --- | --- | --- | --- | --- |
| None | 566, 598, 589 | 2,002, 2,078, 2,378 | 822, 720, 1,287 | 852, 1,311, 1,835 |
| Keep | 462, 373, 702 | 2,969, 2,460, 2,694 | 997, 1,008, 720 | 2,359, 2,097, 1,835 |
| Keep and delay | 917, 453, 439 | 2,156, 2,429, 2,223 | 693, 754, 752 | 1,442, 1,311, 1,573 |
| Keep, delay and limit | 409, 420, 305 | 1,571, 2,321, 2,314 | 729, 982, 678 | 786, 1,442, 1,966 |
| **All four** (chosen) | 388, 529, 447 | 1,610, 1,534, 1,442 | 654, 695, 775 | 1,311, 918, 786 |
| All but keep | 600, 357, 552 | 2,262, 3,804, 4,066 | 672, 640, 630 | 2,097, 3,408, 3,146 |

**No part gains by itself after a pause, and keeping the tails alone loses.** An earlier comparison, without congestion control and on another
machine, agreed on the whole: writes resumed after 716, 758 and 1,449 ms without it and 385, 423 and 496 with it after a kill, and
after 1,646, 1,713 and 2,181 ms against 1,174, 1,177 and 1,232 after a pause. Reads after a kill took 110 to 253 ms in every variant.

The first version ordered every session in this way. A worker that had been paused for 3 s then took about 2.5 s longer to clear its own backlog, in
each of three runs, and the switches showed that the delay of its writes was the cause. It now applies to a new epoch only, and three runs with a kill and a pause
averaged 6.6M to 6.7M ops/s again, against 5.7M.

## Open

At peak load, reads need 150 to 290 ms after a kill, and the last writes about 1.4 s after a pause. Both wait for about 1 GB of
copies that share saturated cores with the backlog. Writing to a shard while it is copied would remove that wait, and was not built.

After a second loss without a reserve, some shards have no backup, and their writes wait until a server returns. Reads used to
wait as long, probably behind the same chains of unposted leaves. Since such splits are [refused](progress.md), the longest read of five
`successive-losses` at `--rate 100k` took 227 ms.

## With 200 workers

Simulated with 8 servers, 32 depots and 240,000 ops/s on the slow network. The sessions were back 0.35 s after a kill and 0.7 s after a pause, but
the slowest insert took 3.2 to 6.6 s. A log of every lock attempt and retry showed five causes.

| Cause | Change |
| --- | --- |
| A holder took back a tail that it had just handed off, since senders still marked it as a successor. The largest depot moved five times a second, without any fault. | It redirects such requests. |
| A single write locked a tail or an old leaf, committed, unlocked it and declined the others. The leaf took one write per 100 ms. | With many workers it keeps the lock of a tail, and of a leaf that it reached by a retry. |
| The first three workers of an epoch took 26 of 32 tails. | A worker whose home is the primary of a tail gets three round trips to lock it first. Writes wait until three quarters of the workers are back. |
| The repair of an ended lease asked for the locks of the leaves that the backlog needed, and lost each race for them. Some inserts took 5.8 s. | It decides by reads whether a leaf is linked, and locks only one without a downlink. For 5 s it does not ask for that lock. |
| A write whose key was right of its leaf followed the left links, over all leaves of a depot. | It follows a link only towards its key. |

The backlog also inflates the loads, so about 20 tails are handed off, and each handoff declines the backlog of its range. A holder below 40,000 delegated operations per second
therefore keeps the tails at its home. Its gain is within the noise. Deferring all handoffs by 128 round trips only moved their cost into the fifth second. Waiting only until the leaf was seen unlocked did not help the repair: the backlog arrived between its two locks. The third change also
cut the cold start of 200 workers with warm caches from two seconds to one.

With [workers in step](lockstep.md) too, p99 is back within 5 s. Over the last four builds the slowest operation took 2.1 to 2.5 s after a kill, and 2.5 to 3.3 s after
a pause or a cut, **which misses the goal of 3 s.** The late ones are writes to the unposted leaves of a failed holder, which they reach by one lock attempt per
left link. A readmission under that load finished in about 9 s, and its batch of moves delayed some writes by 3.1 s.

With 3,072 running writes and one commit per pace, all three tests pass at 3 s. The margin is small, also [since requests pass several links at once](bug-unposted-chains.md).
