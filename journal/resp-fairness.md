# Fairness between RESP connections

## Problem

One connection that pipelined inserts of random keys raised the median of another connection's unpipelined lookups 24 to 50 times, where Valkey's rises
4 times. Valkey runs what one read of a socket returns, and goes on to the next socket. Farleaf starts up to 4,096 commands, and their cost comes later, in the
turns of the worker. That many inserts take 30 ms of CPU time in three steps, and also raise the pace of the links to 2.5 ms. A lookup waits for one such step.

## Options

| Option | Verdict |
| --- | --- |
| Start fewer commands per turn | Not built. Starting is cheap, so the loop would start all of them while it waits for the first replies. |
| Run the lookups of short pipelines first | Not built. It needs priorities in the engine, the tasks and the frames. |
| A small window whenever another connection is active | Not built. A few connections with steady pipelines would limit each other, and a backlog of writes might never drain. |
| Adjust the window by the latency of the lookups | Not built. The pace alone bounds it at about 600, so feedback could gain little. |
| **A small window while an unpipelined connection is active** | Chosen. The window grows with the distance of the pool, where the round trip dominates a lookup anyway. |

The limit counts commands and not operations, because an `MGET` has one deadline for all of its keys.

## Measurements

One server thread, four memory servers on one other core, and pipelines of 5,000 inserts. Each row has three rounds of 1 s on a busy host. A lookup alone took 0.20 to 0.26 ms.

| Limit | Median lookup beside the pipeline, ms | Inserts per second, thousands |
| --- | --- | --- |
| 4,096, as before | 16.8, 15.3, 9.7 | 60, 57, 93 |
| **256** | 1.5, 1.1, 1.1 and 1.0, 1.3, 0.7 | 93, 110, 110 and 113, 103, 137 |
| 128 | 0.8, 0.7, 0.7 | 80, 90, 93 |

We expected the limit to cost the pipeline throughput, and it did not. These servers had no redo log.
