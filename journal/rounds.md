# Rounds, busy polling and the placement of processes

## Problem

Within p99 10 ms, frames took 70% of the CPU time, and an insert took 10 to 11 *cycles*, the time between two
frames of one link. Its protocol has 8 steps. Each link ran by itself, so a step first waited for the frame in
flight on its next link. Fewer cycles per insert allow longer cycles, and so fewer frames per operation.

## Rounds

The frames of all links leave together. The simulator gives each change's own gain without noise: 8 workers, 4
hot leaves and 6 memory servers, in the test `a_contended_insert_takes_few_round_trips_and_bytes`.

| Rounds | [Reading ahead](mailboxes.md#reading-ahead) | Mean round trips | p99 | Bytes per insert |
| --- | --- | --- | --- | --- |
| No | No | 9.1 | 16 | 659 |
| Yes | No | 7.3 | 12 | 588 |
| No | Yes | 7.8 | 13 | 767 |
| Yes | Yes | 6.5 | 14 | 700 |

A round waits for its slowest server, so on real sockets it is longer than a free cycle. With 9 compute servers
on 12 busy cores at 900,000 ops/s, rounds alone sent 25% fewer frames at the same latency: insert p50 was 6.9
and 7.0 ms, against 6.4 and 7.1. With reading ahead it was 5.2 ms. We had expected a gain from rounds alone.

They matter when memory servers share cores. With 26 pinned compute servers and 12 memory servers on the other 6
cores, at 4 million ops/s, insert p99 was 10.9 to 11.5 ms with rounds and 40 to 44 ms without. The likely
reason is that a server which is never idle keeps its core for a whole time slice. On 200 machines, where
frames queue in the network, one run each showed no difference beyond the noise.

## Busy polling

The largest item in a worker's profile, at 5 to 13%, was the interrupt that wakes a sleeping memory server. These
runs are on 32 cores with 20 pinned compute servers. Each cell has insert p99 in ms of three runs.

| | 3M ops/s | 5.5M | 7M |
| --- | --- | --- | --- |
| Neither side polls | 8.8, 5.4, 5.9 | 19, 9.7, 10.2 | Overloaded, 21, 30 |
| Memory servers poll for 100 µs | 4.6, 9.1, 5.8 | 12, 8.0, 8.6 | Overloaded, 25, 17 |
| Workers poll for 200 µs too | 3.3, 5.1, 3.2 | 13, 10.1, 260 | 152, 12, 13 |
| The same with 26 compute servers and Reno | 7.2, 7.2, 8.3 | 9.0, 8.6, 8.8 | 10.0, 9.7, 9.3 |
| Reno instead of BBR, no polling (dropped) | 5.8, 5.2, 5.6 | 10.2, 9.7, 11.1 | 31, 53, 16 |

Both sides now poll, yield between polls, and back off exponentially when polls time out. A worker polls only
while its round trip is below 1.5 ms, since one with a short timer of its own would never time out.

## Pinning

The scheduler of these machines stacks runnable processes on one core: 12 spinning threads on 12 cores lost up
to half of their time, in slices of 4 and 8 ms. At 7 million ops/s, 22 unpinned compute servers had p99 of 75, 18
and 18 ms, against the fourth row above. `bench --pin` is the result.

## Overload costs more than load

A cluster that holds 6.5 million ops/s completes only 4.3 to 5.4 million once it is overloaded. Its generators then
lag by different times, so their inserts hit different leaves, and a commit carries few of them. A start with cold
caches near the limit can therefore stay overloaded, which is why `bench` has `--ramp`.

We guessed that long rounds push their data out of the processor's cache, and limited the running reads. That was
wrong, for the second time. CPU per operation in overload, in µs:

| Running reads | Three runs |
| --- | --- |
| Up to 16,384, as before (kept) | 5.7, 4.7, 4.3 |
| 768 | 6.7, 6.3, 6.0 |
| 256 | 9.6, 8.9, 8.9 |

Each round pays for 12 frames and for one commit per hot leaf, whatever its size. The guess later proved right
after all: it needs a [limit on the commits too](overload.md).

## Other attempts

| Change | Result | Kept |
| --- | --- | --- |
| Whole-program optimization: `lto = "fat"` and one codegen unit | At 6.5M ops/s with 20 unpinned compute servers, p99 24, 12 and 21 ms, against 1,262, 475 and 106. The build takes 128 s instead of 40. | Yes |
| Reuse frame buffers | It saves 69 and 56 ns of 2,800 per operation, in two [rotations](ablations.md) at 4M ops/s | Yes |
| Delegate a write without copying it | It saves 39 and 35 ns in the same runs | Yes |
| glibc's allocator or jemalloc, both on huge pages | 11.1 to 12.6 µs per operation, against 11.8 to 12.4 with mimalloc | No |

Not built: pipelined commits, which would save up to 2 round trips and double the commits. `io_uring`
[gains nothing](tcp-driver.md#what-user-space-can-save-per-frame).
