# An `FAA` ring instead of delegation

## Problem

[Delegation](hot-leaves.md) takes 7 or more round trips per insert, and one core commits them all. The strongest
alternative needs no lock: inserters reserve slots in an unsorted ring with `FAA`. Its price is paid by readers, and
we had only estimated it.

## What was built

The experiment is `faa-ring` in [commit `96dafc8`](ablations.md), on the real fabric, memory servers and tree.

| Part | Steps |
| --- | --- |
| Insert | One `FAA` per batch of a worker, then a `WRITE` of its 48-byte slots to the backup, and one to the primary. Batches are pipelined, and segments of 512 slots are striped over the memory servers. |
| Drainer | One worker reads the new slots, sorts them, stores them with a bulk load and advances the head. Inserters wait when 131,072 slots are undrained. |
| Scan | Reads the head and the tail, and then the tree and the undrained *window* in parallel. A worker keeps a sorted copy of the window, so its reads share each slot. |
| Lookup | Reads the tree, and continues as a scan does if the key is not there. |

It leaves out, in the ring's favor:

- **Conditions.** An insert is acknowledged without a read, so it reports every key as new. Insert-if-absent, updates and
  deletes would each have to read the window, and so would a lookup that finds its key in the tree.
- **Failures.** A dead inserter leaves a hole that stops the head, and nothing replaces a drainer or a lost segment.
- **More than one tail,** and entries above 40 bytes.

Against it, no bound on the keys of the window lets a read of old keys skip it. The workloads below read only recent keys.

## Results over TCP

32 cores, 12 memory servers, steps of 1 s, the median and the range of three runs. No run had a wrong answer.
`experiments/run.sh tail_1 tail_16 tail_200 mix mix_200` repeats them. First `single-tail`:

| Compute servers | Design | p99 at 0.5M inserts/s, ms | At 1M | At 1.5M | Completed in overload | Round trips and bytes per insert |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Delegation | 1.3 (1.3 to 1.4) | 2.9 (2.5 to 3.7) | Not run | **1.54M** (1.48M to 1.58M) | 5.1 and 89 |
| 1 | Ring | 1.4 (0.9 to 1.8) | 2.1 (1.5 to 2.9) | Not run | 1.01M (0.96M to 1.02M) | 4.4 and 267 |
| 16 | Delegation | 2.6 (1.9 to 2.7) | 5.4 (4.9 to 10) | Overloaded | 0.92M (0.89M to 0.96M) | 48 and 260 |
| 16 | Ring | 1.0 (1.0 to 1.0) | 1.1 (1.1 to 1.2) | **1.7** (1.3 to 2.5) | 1.26M (1.23M to 1.31M) | 4.1 and 262 |
| 200 | Delegation | 74 (73 to 311) | Not run | Not run | | 51 and 598 |
| 200 | Ring | **36** (33 to 39) | Not run | Not run | | 11 and 371 |

The last column is at 1M inserts/s, or at 0.5M with 200. Its round trips are the latency divided by the mean frame round trip,
so they include the wait for a busy holder. With 16 servers, the ring held 2M in one run of three, at p99 1.5 ms.

Then one depot with 30% inserts, 60% lookups of keys of the last second and 10% newest-first scans:

| Compute servers | Ops/s | Design | Insert p99, ms | Lookup and scan p99 | Their round trips | Bytes per operation |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 1M | Delegation | 5.7 (2.4 to 16) | 1.5 and 2.1 | 1.16 and 1.9 | 708 |
| 16 | 1M | Ring | 1.4 (1.3 to 2.3) | 2.4 and 2.9 | 1.49 and 2.8 | 1,098 |
| 16 | 2M | Delegation | 9.7 (5.1 to overloaded) | 1.9 and 3.0 | 1.26 and 2.3 | 661 |
| 16 | 2M | Ring | 2.1 (1.8 to 4.5) | 2.8 and 2.8 | 1.95 and 2.5 | 1,169 |
| 200 | 0.5M | Delegation | 242 (223 to 348) | 90 and 118 | 1.61 and 2.9 | 1,179 |
| 200 | 0.5M | Ring | 152 (84 to overloaded) | 139 and 128 | 2.87 and 2.4 | 4,347 |

With 16 servers, neither design held 3M ops/s.

## Costs by operation

The simulator has 300,000 inserts/s at a round trip of 0.5 ms, alone or with 600,000 lookups or 100,000 scans per second. The
bytes of a read are those that it adds to the run. Each cell has the mean latency in round trips, and the bytes.

| Workers | Design | Insert | Recent lookup | Newest 50 entries |
| --- | --- | --- | --- | --- |
| 16 | Delegation | 8.4 and 265 | 2.3 and 610 | 2.8 and 2,600 |
| 16 | Ring | 4.0 and 265 | 2.8 and 1,300 | 5.4 and 6,700 |
| 200 | Delegation | 10.1 and 2,290 | 2.3 and 620 | 2.1 and 2,700 |
| 200 | Ring | 3.8 and 376 | 3.8 and 7,000 | 5.1 and 37,000 |

## Decision

**The ring is the better design for blind appends, and was not adopted.** With 16 or 200 servers it at least halves
the p99 of `single-tail`, and with 16 it holds 1.5 times the rate. But every worker that reads recent keys fetches nearly every slot, so
the bytes grow with inserts times readers, and bytes are what limits [large clusters](large-clusters.md). It also cannot tell
a caller whether a key existed, which every write of the library reports.

We had expected the ring to remove the limit of one core. It only moves it: one drainer still sorts and commits everything.

## What failed

- **A drainer that shared the readers' sorted window.** It sorted the window again after each poll, and inserters polled a full
  ring without a pause. 200 servers completed 0.33M of 0.5M inserts/s, and one run of three ended without a report. A single
  server was faster in overload, though, at 1.2M to 1.3M.
- **Reading every reserved slot.** A full ring has many that nobody may write yet, and the drainer read them on each poll:
  2,800 bytes per insert in one run.
- **Delaying each key by 2 ms,** so that late inserts join its load. Overloaded runs completed 1.0M to 1.6M, against 1.1M to 1.5M.
