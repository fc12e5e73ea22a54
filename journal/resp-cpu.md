# What the RESP interface costs, and what limits its p99

## Problem

On 32 cores the parcel mix held p99 10 ms up to about 2M operations per second through RESP, and up to 8M through `Worker`. RESP saturated at about 60% of the rate of `Worker`.

## CPU time

One pair of profiles in overload, taken at the same time on a busy host, after the changes below. The unit is ns per operation.

| Part | `Worker` | RESP |
| --- | --- | --- |
| Engine and standard library | 1,400 | 1,530 |
| The RESP crate | | 400 |
| Allocator and `memcpy` | 135 | 320 |
| Kernel, without the memory servers | 110 | 395 |
| Generator and checker | 500 | 760 |
| The RESP client of the benchmark | | 195 |
| Total | 2,160 | 3,630 |

No function of the RESP crate has more than 80 ns. Over half of the difference is outside of the crate and the client: each byte of a reply is copied several more times, and the same code runs slower, probably because two processes share a cache.
Even a free parser, scheduler and encoder would leave RESP at two thirds of the rate of `Worker`.

| Change | Its own gain |
| --- | --- |
| A table of the headers of short strings, instead of a division for each | Encoder: 2.15% of the samples before, and 1.3% after, scaled by an unchanged function |
| Match headers of one or two digits without a loop | Parser: 1.6% and 0.4%. An [earlier attempt](resp-pipelines.md#the-cpu-time-of-the-interface) showed no gain. |
| Collect the requests of a turn in an array, and encode results in place | Scheduler and submission: 4.0% and 2.6%. It also removed a type parameter from every function of a turn. |
| The reply to a read waits up to 1 ms for the reads that arrived with it | With pipelines of 16 `GET`s and 12 memory servers: 1.5 sends per pipeline instead of 2.6, and 710 to 930 ns in the kernel instead of 1,090 to 1,170. No measurable gain with 3 memory servers, or for the parcel mix. |
| The client parses the lengths of a run of equal entries once, decodes replies when they are checked, and sends lookups and scans together | 220 and 195 ns, in profiles at different loads, so no proven gain. Lookups now wait for scans, so their p99 is that of the scans. |

The crate fell by about a third. **On 32 cores that could not be told from the noise:** three pairs of runs saturated at 5.6M and 5.6M, 6.3M and 6.6M, and 6.5M and 6.3M. The second of each pair also had the preemption below.

## Latency

Replies keep the order of their commands. A batch has dozens of inserts for about ten holders, so nearly every insert waits for one of the busiest holder. At 4M operations per second, inserts had p50 3.2 ms and p99 6.8 ms through `Worker`,
and 6.6 ms and 14 ms through RESP. The median through RESP is thus about p99 of `Worker`. The generator adds its own period, which is 1 to 2 ms on the core of a busy server, whatever `--batch-interval` says.

These are single steps of 1.3 or 2.5 s on 32 cores with 12 memory servers, from three hosts. Cells are p50 and p99 of inserts in ms. The unchanged setup had 6.6 to 7.4 and 14 to 39 at 4M.

| Variant | 2.5M or 3M | 4M | Verdict |
| --- | --- | --- | --- |
| The generator preempts its server | 5.6, 11 and 7.3, 14 | 8.6, 17 and 22, 41 | Worse, and reverted. The system calls of its smaller batches probably cost more than the wait had. |
| The server yields every 200 µs | | 7.1, 14 and 10, 29 | No gain, for the same reason |
| At most 8 inserts per batch and connection | | 7.5, 17 and 13, 41 | Worse |
| 20 or 22 servers, and 4 other cores for the generators | 5.2, 12 and 5.4, 10 | 7.1, 24 and 6.7, 15 | The same, with a lower capacity |
| 20 servers, and a core for each memory server | 4.3, 9.7 | 6.7, 16 and 15, 28 | Better only at a low rate |
| A constant pace of 1.3 ms | 6.4, 13 | 6.0, 16 and 6.3, 15 | About 1 ms less at the median, and no better p99 |
| A constant pace of 0.9 ms | | 9.3, 24 and 10, 18 | Worse: the memory servers saturate. |
| Memory servers always yield, yield every 200 µs, or get short time slices | | 6.2 to 8.0, 13 to 17 | No gain |

**Wrong guesses.** We expected the floor to come from the pace, which counts the time slice of the generator as queueing at a memory server, or from memory servers that stop yielding to each other.
The pace matters little, and those servers usually spent under 0.5% of their time in gaps of 1 ms. We infer that what remains is the tail of a delegated insert, and the load of the core that has the largest depot.

## Clients without pipelines

With 50 such clients, one server thread reached 68,000 `GET`s per second on an idle machine, 8 threads 56,000, and Valkey 70,000. The single thread of the client is probably the limit, and pays for waking a server thread for most commands.
A [busy poll](resp-busy-poll.md) for the next command later removed most of that cost.

## Structure

The limits of a connection were spread over the event loop and three modules. They now make up one grant, from one account per connection. A closed connection is removed at once, and a tag has a serial number for the completions that follow.
We kept every limit, since each ends a documented failure. The queue of large reads and the exemption from the memory budget look alike, but one queue for both would make a large `EXISTS` wait for a slow reader.
