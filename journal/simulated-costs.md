# Costs in the simulator

## Problem

Bytes and frames per operation decide the rate of a cluster, and real machines measure them slowly and with noise. The simulator's own load
only resembled the parcel mix, checked no answer, and ran on links of one speed.

## Decisions

- **The simulator runs the generators of `farleaf bench`** in virtual time, so any workload file works and every answer is checked.
- **Links have the costs of real machines.** A frame costs a memory machine about 50 µs, and its link carries 0.15 to 0.93 GB/s. Machines
  differ by 4 to 6 times, and the slow one probably changes. In `--network uneven` each link draws a log-uniform rate from that range every 2 s. The interval is a guess.
- **Reads have the ages of 3 billion entries.** With the 4 s of history that fit in the simulator, a far larger share of reads would ask for the
  newest leaves. Older reads wrap around onto the loaded entries (`read_history_s`).
- **Poisson timestamps come from 64 patterns of 1,024 sorted uniform numbers.** A sum of exponential gaps has no random access by index, which every check needs.

## Measurements

The engine of version 0.4.1, with one seed each:

| Workload and network | Offered | Completed | Bytes per operation | Of them misdirected | Insert p99, ms |
| --- | --- | --- | --- | --- | --- |
| `parcel-mix`, fast | 7M | 7.0M | 637 | 37 | 7.4 |
| `poisson-timestamps`, fast | 7M | 7.0M | 744 | 76 | 6.9 |
| `parcel-mix`, slow, with `--ramp` | 3.5M | 3.5M | 713 | 212 | 295 |
| The same without it | 3.5M | 3.1M | 1,030 | 427 | 1,212 |
| `parcel-mix`, uneven, without it | 3.5M | 2.9M | 1,092 | | 1,409 |

Real machines moved 619 bytes on one host and 682 to 719 on clusters. On the slow network, a start at the full rate overloads this engine for the
whole measurement, so the steady state needs `--ramp`.

## The time that a simulation takes

With 200 workers, a frame costs the simulator about 22 µs and an operation 8 µs, by a fit of three runs on a busy host. The profile is flat: no function
has over 3.5%, and the simulator's own code has about a tenth. It is the production code of 200 workers on one core, probably with cold processor caches at each turn.
Frames do not scale down with the rate, since links send until their server's queue paces them. So a test costs about 0.4 s per memory server and
simulated second, and the tests use 4 or 8 servers. They now also use the allocator of the `farleaf-sim` program.

## Processor time

Without it, all workers are equally fast, and the simulator never showed [the collapse of an overload](lockstep.md). `--processor-time` charges a worker
14 µs per frame, and by purpose 0.1 to 1 µs per verb and 1 to 10 ns per byte. These are rough shares of one profile of the parcel mix, and know nothing of
caches. A busy worker sends and receives nothing. At 200%, 26 workers have a peak of about 4.3M ops/s, half of a real machine's.
