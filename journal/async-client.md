# The hand-off of the async client

## Problem

The async `Client` reached half the rate of `Worker`, and a Tokio program with default options a fifth. Each operation allocated a
reply channel and took a lock that all callers share. The worker then wrote that channel and woke the task, which for Tokio means its global
queue and often a system call. So the worker, the scarce thread, paid several cache misses per operation. The default was also one worker.

## Options

| Option | Verdict |
| --- | --- |
| Run the engine on the caller's threads | Not built. The engine is not `Send` and must be polled continually, which no executor promises. |
| Wake tasks from a helper thread | Not built. It frees the worker, and each wake-up still crosses cores. |
| **A lane per calling thread and worker, and one woken task that relays a batch of outcomes** | Chosen. The other tasks are woken from inside their executor. |
| A fixed default of several workers | Not built. Every small process would hold several leases and batch less. |
| **Start with one worker, and add one when they are saturated** | Chosen. |

A future that was polled once need never be polled again, so the woken task may not relay. The worker therefore checks after 1 ms and
relays by itself. Any poll or drop of a future of the lane relays too.

A worker uses its whole core at any moderate rate, so CPU time alone cannot tell saturation. The rule also needs a mean turn of 300 µs.

## Measurements

`examples/throughput.rs` without LTO and with the system allocator: 4,096 Tokio tasks, half lookups and half appends, 8 cores of a busy host. Cells are
million ops/s. The runs of a column alternated, and the second series had far more competing load.

| Variant | 1 worker | 4 workers | 1 worker, second series | 4 workers, second series |
| --- | --- | --- | --- | --- |
| `Worker` | 0.98, 1.19 | 3.68, 3.72 | 0.83, 0.83, 0.94 | 2.46, 3.52, 3.43 |
| `Client` before | 0.43, 0.49 | 1.11, 1.13 | 0.38, 0.44, 0.40 | 0.71, 0.66, 0.75 |
| Lanes and the relay | 0.97, 1.12 | 2.32, 2.73 | | |
| And a future of one request's size | | | 0.71, 0.71, 0.70 | 1.45, 1.11, 1.31 |
| And prefetches | | | 0.78, 0.92, 0.71 | 1.22, 1.13, 1.23 |
| Default options, which grew to 3 workers | | 2.19, 1.51 | | 1.15, 1.78, 1.33 |

The smaller future alone changed nothing measurable: 0.92 three times before it, and 0.96, 0.73 and 0.96 with it. With four workers, 8 Tokio threads compete
for the 8 cores. Their time goes mostly to cache misses on the state of tasks, which move between cores, and to parking. Sharing one or two lanes among all callers, to make the batches larger, showed no effect
in three runs each, during which `Worker` itself varied from 0.45 to 2.07.

The benchmark's driver boxed each operation into a `FuturesUnordered`, and now reuses tasks. Its hand-off then took 15% of all samples, nearly all at atomic operations,
each of which waits for the cache misses before it. Prefetching the tasks, the wakers and the next lines of the request vector took that to about 6%.

The parcel mix in overload, on 3 memory servers and 4 compute servers, ran at the same time on separate sets of 6 cores, so that each variant had the same noise:

| Driver | Million ops/s | ns per operation in the compute servers |
| --- | --- | --- |
| `Worker` | 1.73, 1.79 | 1,829, 1,862 |
| `Client` before | 1.06, 1.03 | 4,473, 4,237 |
| `Client` now | 1.60, 1.59 | 2,275, 2,353 |

The host was too busy to compare the highest rates within a latency limit.
