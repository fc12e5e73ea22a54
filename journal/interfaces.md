# Measuring `Client` and RESP on shared cores

## Problem

`--pin` gave a generator of `Client` two cores, one of them mostly idle, so 32 cores held only 13 workers. Its executor was our own, and its
options were not the defaults. Through RESP, one slow insert delayed all later replies of the one connection for writes.

## Changes

The generator now runs Tokio tasks on the core of its worker. The RESP driver sends each batch on the least busy connection of a pool. Both pairs of
threads get `SCHED_BATCH` with time slices of 0.4 ms instead of 2.8 ms.

Cells are p50 and p99 of inserts in ms, in single runs of 1 s with 6 compute and 3 memory servers on 8 cores of a busy machine. The short slice was 0.3 ms there.

| RESP | 1M ops/s | 1.3M |
| --- | --- | --- |
| One connection for writes, `SCHED_BATCH` | 2.8, 5.4 | 5.3, 18 |
| Pools, `SCHED_BATCH` | Disturbed | Disturbed |
| Pools, default policy | 5.8, 14 | 14, 31 |
| Pools, default policy, short slices | 4.4, 9.9 | 27, 52 |
| Pools, `SCHED_BATCH`, short slices (kept) | 2.1, 4.5 | 4.2, 10.5 |

So the gain of the pools alone is unknown. For `Client` the run with the kept setting was disturbed, and on 32 cores it had 4.8M ops/s with and without short slices.

On 32 quiet cores RESP went from 0.67M to 1.3M within p99 10 ms, with other changes of the engine in between. A batch interval of 600 µs instead of 300 gave 1.1M, and 22 servers instead of 26 gave 1.2M.
Lookups then have p99 5 ms, against 3 ms through `Worker` at three times the rate. We have not found the cause, and [an earlier setup](resp-pipelines.md#latency-on-one-machine)
with 20 servers had p99 9.6 ms at 3M.

## Profiles

Both are flat. With RESP at 1M ops/s on 8 cores, the servers had 48% of the samples and the generators 9%, and no function over 1.5%. With `Client` in the profile `application`, the
workers had 62% and the generators 13%. Polling Tokio tasks took 2.9%, and `malloc` and `free` about 4%.

| Change to the checker | Its share of the samples of `ycsb-e` |
| --- | --- |
| None | 18.7% |
| No table of own updates before the first update | 10.3% |
| Vector multiplications for values of 8 words or more | 7.7% |

## A void run

The one run of all workloads by interface met a host that withheld 14 to 26% of the time of the virtual cores. The parcel mix then held 7k to 26k ops/s, version 0.4.1 10k to 68k,
and Valkey 0.6M to 1.5M. It shows only that Farleaf's p99 is far more sensitive to such stalls than Valkey's.
