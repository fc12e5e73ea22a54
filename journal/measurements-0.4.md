# Measurements of versions 0.4.0 and 0.4.1

This was the benchmarks page of 0.4.1, before the write path and the node format were rebuilt. "Now" means that code.

The main job is the [parcel mix](../workloads/README.md): 60% lookups, 30% inserts at the newest timestamps and
10% scans, from many compute servers on one index. The main figure is operations per second while p99
of every operation type stays within 10 ms, measured from the time that each operation was due.

**On one 32-core machine Farleaf runs 7 million ops/s at p99 9.7 ms, and 8 million at 9.1 ms with the
[profile-guided build](../docs/operations/deployment.md#a-faster-build). The target is 15 million.** Each stayed within the limit in two of three runs.
One scan operation is a page of up to 50 entries.

Every server is a separate process, and they talk over TCP. The pool keeps two copies, each memory
server injects 5 µs of latency, nothing is routed by depot, and every answer is checked. A figure such as
"9.7 (8.3 to 496)" is the median and the range of three runs. Any other figure is from one run. `chaos` and the large clusters ran version 0.4.1.
The rest is of 0.4.0, and without faults mostly of commit `85d071b`. Since then only the handling of a lost lease has changed.

## One machine

The machines are KVM guests with 32 AMD EPYC cores and 125 GiB, which also run the load generators. An access
beyond the L2 cache takes about 250 ns. Their hosts have other tenants and differ in speed, so compare within one table
only. Hosts that withheld 2% or more of the CPU time in a test before the runs were not used, and the first of three runs still often met a
busy host. Only the headline runs last 60 s. The other steps last 2 s.

| Measure | Target | Result | Met | Bottleneck |
| --- | --- | --- | --- | --- |
| [Parcel mix](#parcel-mix) | 15M ops/s at p99 10 ms | 7M, and 8M with the profile-guided build | No | [CPU](#where-the-time-goes): 4.0 to 4.6 µs per operation, half of it in the kernel |
| The same against [Valkey](#valkey-and-resp) | 4 times its saturation rate | 1.8 and 2.0 times | No | The same |
| [Single tail](#single-tail), 16 compute servers | 3M inserts/s, 10 times Valkey | 1M, 2.3 times Valkey at saturation | No | One core commits every insert. So it does with an [`FAA` ring](faa-ring.md). |
| Single tail, against one compute server | No less with 16 and with 200 | 1M within the latency limit with 1, 16 and 200. In overload 16 complete less than one, and one run with 200 collapsed. | In part | 212 processes share 32 cores |
| Wire bytes per operation | 400 | 619 (594 to 627) | No | Whole blocks: reads alone need [at least 360](read-path.md) |
| Round trips of a lookup | Mean 1.2, p99 5 | Mean 1.03 (1.03 to 1.04), p99 2 | Yes | |
| Round trips of an insert | p99 16 | 27 (27 to 79) | No | It is latency divided by the mean frame round trip. An insert takes about 8 rounds, and a round about two of those. |
| Pool bytes per 34-byte entry, both copies | 80 | 70.0 (70.0 to 70.2) | Yes | |
| Parcel mix through [RESP](#valkey-and-resp) | 2 times Valkey | 1.3 times at saturation | No | [The engine's CPU time](resp-pipelines.md) |
| [One large scan](#an-idle-pool) | 30M entries/s | 68M (64M to 75M), with 8 threads | Yes | |
| Bulk load, before the [headline runs](#parcel-mix) | 50M entries/s | 61M (40M to 63M) | Yes | |
| [Idle lookup](#an-idle-pool) | 1.5 times a `READ` | 2.1 times (1.4 to 2.4) | No | It waits for two servers, the primary and its backup |
| Idle CPU per process | 2% of a core | Worker 0.7%, memory server 0.2% | Yes | |
| Cache of a compute server | 512 MiB by default, enough for 1.2 round trips at 3 billion entries | 1.25 round trips, [on many machines](#many-machines) | No | Reads of the newest keys step left on a slow network |

### Parcel mix

```sh
farleaf bench --entries 100M --memory-servers 12 --memory-threads 2 --compute-servers 24 --pin \
    --ramp --rate 7M --duration 60s --write-timeout 10s
```

| | Lookup | Insert | Scan |
| --- | --- | --- | --- |
| **7M ops/s**: p50, ms | 1.3 (1.1 to 2.0) | 4.7 (4.2 to 6.9) | 1.4 (1.2 to 2.3) |
| p99, ms | 3.4 (3.0 to 541) | **9.7** (8.3 to 496) | 4.8 (4.4 to 524) |
| p99.9, ms | 9.0 (7.7 to 614) | 18 (17 to 557) | 9.7 (8.5 to 590) |
| Round trips, mean and p99 | 1.03 and 2 | 14 and 27 | 1.42 and 5 |
| **8M ops/s**: p99, ms | 7.7 (2.7 to 745) | 16 (7.7 to 827) | 8.8 (4.6 to 672) |
| **8M ops/s, profile-guided**: p50, ms | 1.3 (1.1 to 1.9) | 4.6 (3.9 to 6.7) | 1.4 (1.2 to 2.0) |
| p99, ms | 3.1 (2.4 to 66) | **9.1** (7.1 to 46) | 4.6 (3.8 to 67) |
| p99.9, ms | 7.9 (6.0 to 110) | 15 (13 to 85) | 7.9 (6.2 to 109) |

That is 219,000 and 250,000 operations per second and core, and no operation failed. The upper ends are from the first runs, in which
the cores waited for the host for 2.2% of the time with the default build and 0.3% with the other, against 0.1% or less later.

**Leave headroom.** An overload that lasts for seconds completes only about 6M ops/s, because the inserts of workers that lag by
different times share few commits. A stall near the limit can therefore last, as it [did on busy hosts](cpu-per-operation.md#memory-threads-and-profile-guided-optimization).

![p99 latency against throughput for Farleaf and Valkey](images/latency.svg)

The plot shows the medians of the steps of 2 s below.

### Where the time goes

The transport limit, from `farleaf bench verbs --memory-servers 12 --threads 20 --duration 1s --batch N`:

| `READ`s of 256 bytes per frame | Reads per second | CPU per read, both sides | Round trip p50 |
| --- | --- | --- | --- |
| 1 | 1.10M (0.92M to 1.15M) | 26 µs | 0.20 ms |
| 128 | 35M (34M to 38M), 9.1 GB/s | 0.68 µs | 0.80 ms |

| Per operation | At 7M ops/s | What the machine allows at 15M |
| --- | --- | --- |
| Frames | 0.059 | 0.073 |
| Verbs | 1.5 | 2.4 |
| Wire bytes | 619 | 600 |
| CPU, µs | 4.6, polling included | 2.1 |

Each figure in the last column would use the whole machine by itself. The latency limit sets the number of frames:
an insert takes about 10 rounds at p99, so a round may last 1 ms. This is one `perf record -a` of 1.5 s at 7M ops/s, grouped by symbol:

| Component | CPU ns per operation | Share |
| --- | --- | --- |
| Kernel: TCP, and the busy polling of both sides | 2,120 | 47% |
| Routing, lookups and scans | 470 | 10% |
| Request tables, tasks and frames | 430 | 9% |
| Commits and mailboxes | 280 | 6% |
| Load generator and its checks | 310 | 7% |
| Node format and checksums | 220 | 5% |
| Allocator, `memcpy` and `memcmp` | 200 | 4% |
| Verbs in the memory servers, and unattributed library code | 510 | 11% |

### Single tail

```sh
farleaf bench --workload single-tail --entries 1M --memory-servers 12 --compute-servers N --pin --rate 500k,1M,2M --duration 2s --warmup 500ms --write-timeout 30s
```

| | p99 at 500,000 inserts/s, ms | p99 at 1M, ms | Completed in overload |
| --- | --- | --- | --- |
| 1 compute server | 0.72 (0.53 to 0.82) | 3.0 (1.2 to 3.1) | 1.69M (1.63M to 1.75M) |
| 16 | 2.1 (1.8 to 7.1) | 4.0 (2.6 to 8.6) | 1.00M (0.83M to 1.07M) |
| 200, with `--batch-interval 2ms` instead of `--pin` | 56 (54 to 2,032) | 73 (72 to 11,534) | On a busy host, one run fell to 0.18M, and 1.1 million attempts timed out |
| Valkey, 8 generators | 2.1 at 200,000 | | 0.43M (0.42M to 0.46M) |

The [journal](hot-leaves.md) compares the write modes `spin` and `handover`.

### Against earlier versions

Each ran alternately with the current code. Commit `6567d6c` is the first that ran the job, and its `handover` mode is the
published design. Its command is `--compute-servers 18 --write-mode handover --rate 3M`, on 100M entries.

| | `6567d6c`, `handover` | Now, for 60 s |
| --- | --- | --- |
| Completed, ops/s | 1.26M (1.14M to 1.56M) of 3M, with timeouts | 8.0M (7.8M to 8.0M) of 8M |
| Wire bytes per operation | 3,767 (3,563 to 4,000) | 605 (582 to 613) |

| 24 pinned compute servers, 30M entries | 0.3.0 | Now, with `--memory-threads 2` |
| --- | --- | --- |
| p99 at 1M ops/s, ms | 6.3 (5.1 to 6.4) | 4.5 (4.5 to 5.1) |
| At 3M | 6.9 (6.8 to 7.6) | 5.9 (5.3 to 6.1) |
| At 5M | 8.6 (7.7 to 10) | 6.1 (5.7 to 6.3) |
| At 7M | 9.7 (9.1 to 11) | 7.0 (7.0 to 7.3) |
| At 8M | 11 (10 to 12) | 8.3 (7.9 to 9.9) |
| At 9M | 13 (10 to 15) | 13 (11 to 46) |
| Completed of 11M, right after that | 9.4M (8.0M to 9.6M) | 8.3M (6.4M to 8.3M) |

### Valkey and RESP

Each Valkey shard has a replica, which also serves reads, and writes use `WAIT 1`. The commands are the best that we found for each.

```sh
options="--entries 10M --duration 2s --warmup 500ms --write-timeout 30s --rate RATES"
chrt --batch 0 farleaf bench $options --driver resp --memory-servers 12 --memory-threads 2 --compute-servers 24 --pin --batch-interval 500us
farleaf bench $options --driver valkey --memory-servers 13 --compute-servers 6 --pin
chrt --batch 0 farleaf bench $options --driver valkey --memory-servers 16 --compute-servers 6
```

| | p99 at 1M ops/s, ms | At 2M | At 3M | Most completed, ops/s |
| --- | --- | --- | --- | --- |
| Farleaf through RESP | 9.0 (8.3 to 20) | 18 (10 to 56) | 16 (16 to 119) | 5.0M (4.0M to 6.0M) |
| Valkey, 13 shards | 4.1 (3.8 to 5.0) | 6.4 (6.1 to 18) | 8.5 (7.7 to 23) | 3.4M in every run |
| 16 shards | | | 26 (26 to 78) | 3.9M (3.6M to 4.0M) |

**Through RESP, Valkey has the lower latency at moderate rates**, and Farleaf the higher peak.

### An idle pool

`farleaf bench idle --memory-servers 12`, with 10 million entries:

| Measure | Result |
| --- | --- |
| Lookup p50, µs | 37 (29 to 45) |
| Lookup p99, µs | 152 (101 to 174) |
| Bare `READ` p50, µs | 18 (17 to 21) |
| Ascending scan by 8 worker threads, with every entry checked, entries/s | 68M (64M to 75M) |
| Descending scan, entries/s | 78M (75M to 86M) |

### Splits and range deletes

```sh
CLUSTER="--memory-servers 12 --compute-servers 24 --pin"
sed 's/^depot_count = 1$/depot_count = 300/' workloads/single-tail.toml > inserts.toml
farleaf bench $CLUSTER --memory-threads 2 --workload inserts.toml --entries 2M --keep 1 --rate 3M,4.5M,6M --duration 2s --write-timeout 10s --check
farleaf bench --workload single-tail --entries 2M --rate 1M --keep 1 --duration 4s --check
```

Both insert at the tails and delete as many entries with range deletes. The target is 4.5 million entries/s.

| Inserts offered | Completed, with the last deletes | Insert p99, ms | Splits per second | Longest range delete, s |
| --- | --- | --- | --- | --- |
| 300 depots, 3M/s | 2.98M | 5.8 (5.0 to 6.2) | 26,200 | 0.4 (0.3 to 0.6) |
| 300 depots, 4.5M/s | 4.5M | 5.6 (5.5 to 6.2) | 39,200 | 0.9 (0.7 to 1.1) |
| 300 depots, 6M/s | **5.9M** | 9.7 (7.0 to 11) | 51,700 | 1.4 (1.3 to 1.6) |
| One depot, 1M/s, where the ranges overlap | 1M | 4.2 (3.9 to 5.2) | 7,960 | 0.008 (0.005 to 0.010) |

Every answer was right and `--check` passed. The pool ended at 76 bytes or less per remaining entry.

### Other workloads

Each cell is from one run with two steps of 1 s: the highest p99 of any operation type at the first rate, and
the operations per second completed at the second. Small is 2M entries and large is 20M, or a tenth of that
for `large-values`. Steps this short include the cold start.

**The second figure is not the peak rate.** Many of those steps overload the cluster, which then completes less, and
others do not reach its limit. The bursts of `clustered-timestamps`, or a backlog from the warm-up, can raise a figure above the offered rate.

```sh
farleaf bench $CLUSTER --workload NAME --entries N --rate FIRST,OFFERED --warmup 500ms --duration 1s --write-timeout 20s
```

| Workload | First rate | p99 ms, small | Large | Offered | Completed, small | Large |
| --- | --- | --- | --- | --- | --- | --- |
| `parcel-mix` | 500k | 5.2 | 6.1 | 9M | 9.01M | 8.99M |
| `single-tail` | 500k | 3.5 | 3.4 | 1.5M | 1.51M | 1.50M |
| `clustered-timestamps` | 500k | 5.3 | 5.2 | 3M | 2.68M | 3.92M |
| `late-arrivals` | 500k | 5.6 | 5.4 | 3M | 2.99M | 2.99M |
| `many-depots` | 500k | 5 | 3.5 | 1.5M | 1.42M | 1.00M |
| `churn` | 500k | 11 | 10 | 2M | 1.94M | 1.80M |
| `rolling-deletes` | 500k | 5.3 | 5.9 | 6M | 4.29M | 4.65M |
| `large-values` | 200k | 5.3 | 4.5 | 1M | 1.00M | 1.00M |
| `long-scans` | 200k | 4.1 | 4.7 | 3M | 3.00M | 2.99M |
| `ycsb-a` | 500k | 5.7 | 5.6 | 3M | 2.99M | 2.32M |
| `ycsb-b` | 500k | 10 | 5.6 | 8M | 5.78M | 4.18M |
| `ycsb-c` | 500k | 6.4 | 2.1 | 14M | 5.32M | 5.20M |
| `ycsb-d` | 500k | 3 | 3.9 | 5M | 3.15M | 4.99M |
| `ycsb-e` | 200k | 1.5 | 2 | 1M | 1.00M | 1.00M |
| `ycsb-f` | 500k | 5.4 | 6 | 4M | 3.66M | 2.81M |

Through RESP, with `--driver resp --compute-servers 16`. The large runs were on another host.

| Workload | First rate | p99 ms, small | Large | Offered | Completed, small | Large |
| --- | --- | --- | --- | --- | --- | --- |
| `parcel-mix` | 500k | 7.5 | 6.7 | 5M | 2.54M | 2.47M |
| `single-tail` | 500k | 8.6 | 7 | 1M | 1.01M | 0.85M |
| `clustered-timestamps` | 500k | 14 | 130 | 2M | 1.89M | 1.65M |
| `late-arrivals` | 500k | 7.2 | 9.6 | 2M | 1.95M | 1.46M |
| `many-depots` | 500k | 9.9 | 6.1 | 1M | 0.86M | 0.68M |
| `churn` | 500k | 12 | 12 | 1.5M | 1.04M | 0.89M |
| `rolling-deletes` | 500k | 9.3 | 13 | 4M | 3.71M | 3.07M |
| `large-values` | 200k | 4.3 | 5.8 | 0.6M | 0.60M | 0.60M |
| `long-scans` | 200k | 3.6 | 5 | 2M | 1.93M | 1.45M |
| `ycsb-a` | 500k | 10 | 12 | 2M | 1.53M | 1.38M |
| `ycsb-b` | 500k | 2.6 | 2.5 | 5M | 4.31M | 3.87M |
| `ycsb-c` | 500k | 1.1 | 1.2 | 8M | 6.52M | 5.67M |
| `ycsb-d` | 500k | 1.8 | 2 | 3M | 2.64M | 2.99M |
| `ycsb-e` | 200k | 1.8 | 2.4 | 0.6M | 0.60M | 0.52M |
| `ycsb-f` | 500k | 8.2 | 9.2 | 3M | 2.06M | 1.84M |

None of these 60 runs had a wrong answer or a failed operation.

**On one machine, overload is not mistaken for a fault.** One run offered the parcel mix at more than twice its peak rate. It completed
5.8M ops/s with p99 10 s. No operation failed, no session was lost, the epoch stayed at 1, and `--check` passed.

```sh
farleaf bench $CLUSTER --memory-threads 2 --entries 20M --ramp --rate 18M --duration 4s --write-timeout 60s --check
```

### Commands

Seconds in three runs, against `farleaf up --memory-servers 4 --capacity 512MiB` with entries of the parcel mix, and keys
and values in hex:

| Command | 1M entries | 10M entries |
| --- | --- | --- |
| `get` | 0.009 (0.008 to 0.009) | 0.008 (0.007 to 0.011) |
| `scan --count` | 0.034 (0.033 to 0.034) | 0.17 (0.16 to 0.18) |
| `scan > /dev/null` | 0.047 (0.042 to 0.047) | 0.31 (0.27 to 0.38) |
| `check` | 0.042 (0.040 to 0.043) | 0.33 (0.32 to 0.33) |
| `dump`, to a file in memory | 0.073 (0.061 to 0.077) | 0.53 (0.44 to 0.53) |
| `restore` | 0.10 (0.093 to 0.12) | 0.77 (0.76 to 0.77) |
| `delete --all` | 0.094 (0.092 to 0.097) | 0.64 (0.62 to 0.70) |

## Faults

These are on one machine. **At [3 billion entries](#faults-at-3-billion-entries) the targets for a memory server are missed by far.**
Times are the maximum in `chaos`, and the median and range of three runs of 0.4.0 in the parcel mix. [0.4.1 matched it](#faults-under-the-parcel-mix), and missed more on a busy host.

| Target | In `chaos`, 150,000 ops/s | In the parcel mix, 7M ops/s on a quiet host |
| --- | --- | --- |
| The locks of a killed compute server are free in 200 ms. | Met: 56 ms | Met: writes resumed in 40 ms (33 to 58) |
| Those of a paused or cut one are free in 2 s. | Met: 1,092 ms | Met: writes resumed in 1,301 ms (1,133 to 1,302) |
| Reads resume in 200 ms after a memory server is killed. | Met: 126 ms. **Missed** at worst if it restarts at once: 253 ms. | Met: 168 ms (155 to 178). **Missed** if it restarts at once: 258 ms (253 to 285). |
| They resume in 1 s after it is paused or cut off. | Met: 804 ms | Met after a pause: 709 ms (699 to 733) |
| Tail inserts resume in 2 s. | Met: 816 ms | Met: 1,404 ms at most |
| Throughput is back to 80% in 5 s. | Met: 500 ms | Met: 900 ms at most |
| Redundancy returns without an operator. | Met | Met: 1.6 s at most |
| No promise is broken. | Met | Met: no wrong answer, and a clean `check` |

The figures vary with the host. On another, with commit `85d071b`, reads resumed 213 ms (199 to 215) after a kill at 7M ops/s. In 378 faults of `chaos`
on that commit, one one-way cut of a memory server missed two targets: reads resumed after 1.4 s, and tail inserts after 3.3 s.

### Thirty minutes of chaos

```sh
farleaf chaos --duration 30min --rate 150k --seed 20270110
```

One run on 15 cores had 257 million operations (143,000 per second), 366 faults and **no violation**. Range deletes passed
4.1 times the pool's capacity through it, with at most 37 MiB in use.

Times are the median and the maximum in ms of 26 or 27 faults, at the compute servers that the fault did not hit.
[Commands](../docs/tools/chaos.md) defines the measures. In `successive-losses` the pool has no room for the second loss, so
writes wait until a server returns after about 3 s. 403,000 attempts failed with `PoolFull`, which such a pool
[reports](../docs/design/membership.md) for writes that would also change a shard without a backup.

| Fault | Locks free | Reads resume | Tail inserts resume | 80% of the rate | Longest write | Unknown outcomes |
| --- | --- | --- | --- | --- | --- | --- |
| `compute-kill` | 26 / 56 | 1 / 6 | 17 / 27 | 0 / 0 | 75 / 144 | 4 / 36 |
| `compute-pause` | 1,021 / 1,074 | 1 / 7 | 1,019 / 1,131 | 0 / 1,000 | 1,020 / 1,084 | 3 / 50 |
| `compute-cut` | 1,026 / 1,092 | 0 / 4 | 1,046 / 1,157 | 300 / 1,000 | 1,033 / 1,152 | 5 / 25 |
| `compute-cut-one-way` | 916 / 1,090 | 1 / 4 | 921 / 1,119 | 300 / 1,000 | 913 / 1,083 | 3 / 18 |
| `link-cut` | 835 / 945 | 1 / 5 | 866 / 995 | 0 / 2,800 | 831 / 943 | 47 / 438 |
| `memory-kill` | | 40 / 126 | 72 / 285 | 0 / 100 | 168 / 273 | 232 / 475 |
| `memory-restart` | | 80 / 253 | 114 / 274 | 100 / 100 | 192 / 394 | 244 / 418 |
| `memory-pause` | | 634 / 741 | 682 / 754 | 500 / 500 | 668 / 733 | 1,232 / 1,964 |
| `memory-cut` | | 611 / 804 | 679 / 816 | 500 / 500 | 662 / 834 | 1,129 / 2,897 |
| `memory-cut-one-way` | | 603 / 710 | 661 / 747 | 500 / 500 | 646 / 732 | 1,080 / 1,701 |
| `combined` | | 581 / 987 | 798 / 1,455 | 500 / 1,300 | 770 / 1,417 | 761 / 2,532 |
| `successive-losses` | | 41 / 3,781 | 3,677 / 4,433 | 3,500 / 4,200 | 3,610 / 4,254 | 521 / 2,022 |
| `add-drain` | | 2 / 225 | 389 / 646 | 300 / 500 | 201 / 377 | 0 / 0 |
| `add-drain-kill` | | 5 / 192 | 377 / 834 | 300 / 700 | 197 / 413 | 0 / 24 |

![Throughput, p99 latency and faults of that run](images/chaos.svg)

### Faults under the parcel mix

7M ops/s is the peak of this machine, where p99 before the fault was between 6 and 14 ms, and 74 ms in the first run.
[Workloads](../docs/tools/bench.md#faults) defines the measures.

```sh
B="farleaf bench --entries 100M --memory-servers 12 --memory-threads 2 --compute-servers 24 --pin --ramp --rate 7M --check"
$B --duration 14s --fault compute-kill@3s --fault compute-pause@8s
$B --duration 10s --fault memory-kill@4s
$B --duration 10s --fault memory-restart@4s
$B --duration 35s --fault memory-pause@4s
```

| Times in ms | Reads resume | Writes resume | 80% of the rate | Lowest later second | p99 across | p99.9 across | Failed attempts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `compute-kill` | 15 (12 to 40) | 40 (33 to 58) | No drop | 98% or more | 8.2 (6.1 to 11) | 13 (7.7 to 23) | 137 |
| `compute-pause` | 14 (12 to 15) | 1,301 (1,133 to 1,302) | No drop | 97% or more | 16 (7.7 to 49) | 786 (655 to 983) | 175 |
| `memory-kill` | 168 (155 to 178) | 418 (410 to 422) | 100 (100 to 200) | 100% or more | 115 (106 to 147) | 180 (164 to 213) | 8,757 |
| `memory-restart` | 258 (253 to 285) | 511 (495 to 567) | 200 (200 to 400) | 96% or more | 213 (213 to 459) | 360 (295 to 492) | 9,598 |
| `memory-pause` | 709 (699 to 733) | 1,374 (1,334 to 1,404) | 900 (800 to 900) | 95% (89 to 95) | 852 | 983 | 40,309 |

After a kill, reads share saturated cores with about 1 GB of [shard copies](failover.md#at-peak-load). After the pause, the backlog
cleared in 7.2 s (6.9 to 7.5). Two runs had moved the shards back after 21 and 26 s, and the third had not at its end.

Those are runs of 0.4.0. Both versions then ran alternately, four times each and with 25 s for the pause. 0.4.1 also ran three times on a busy
host, where p99 before the fault was between 9 and 61 ms.

| Times in ms | 0.4.0 | 0.4.1 | 0.4.1 on the busy host |
| --- | --- | --- | --- |
| Reads resume after `memory-kill` | 177 (152 to 253) | 158 (143 to 167) | **218** (173 to 236) |
| Writes resume | 372 (319 to 574) | 376 (304 to 527) | 584 (534 to 597) |
| Reads resume after `memory-pause` | 698 (634 to 729) | 667 (586 to 744) | 781 (747 to **1,157**) |
| Writes resume | 1,296 (1,137 to 1,451) | 1,183 (1,155 to 1,192) | 1,306 (1,179 to **2,106**) |
| Lowest later second | 85% or more | 87% or more | 57%, 77% and 88%. **Two runs never caught up.** |
| Reads resume after `memory-restart` | | | **273** (197 to 304) |
| Writes resume after `compute-kill` | | | 46 (36 to 52) |
| After `compute-pause` | | | 1,360 (1,346 to 1,558) |

## Many machines

The machines are virtual and share their hosts. Their traffic passes through tunnels, their idle round
trip is about 3 ms, and their speed varies by up to 2 times. A memory machine has 8 cores and 32 GiB, and a
compute machine runs one generator. [Workloads](../docs/tools/bench.md#across-machines) has the commands. Each figure is from one run of 60 s.

**All three targets are missed, no rate met the latency limit, and version 0.4.1 had failed operations in every run.** Commit `f816d3d`, shortly before
0.4.0, did better on another day. The later machines were probably slower: the [latencies of both commits](large-clusters.md#version-041) overlapped on one
smaller cluster. They were not compared at this size, at saturation or with a fault.

| Compute and memory machines | Entries | Target | Code | Result | Lookup, scan and insert p99, ms |
| --- | --- | --- | --- | --- | --- |
| 200 with 2 cores, 12 | 3 billion | 15M ops/s at p99 150 ms | 0.4.1 | **3.5M**. 82,000 attempts of 3 generators failed. | 844, 647, 1,008 |
| | | | `f816d3d` | 4.2M. 447 inserts timed out at the start. | 111, 154, 250 |
| 200 with 2 cores, 24 | 500 million | 30M ops/s | 0.4.1 | **5.7M** of 6M, with 859,000 failed attempts. At 8M it fell behind, and was stopped. | 2,556, 2,589, 3,703 |
| | | | `f816d3d` | 8M, with no failed operation | 158, 205, 279 |
| 976, 24 | | 80% of the first row at p99 300 ms | `d708db3` | 1M. **No later version was measured.** | 1,507 for inserts |

No answer was wrong during these runs, and each full scan after a finished run was clean. The stopped run left writes unsent, so its scan
could not verify the last step.

| Machines | Transport limit, from `farleaf bench verbs` on all compute machines of another cluster, on the same day | Used by 0.4.1 | Bytes per operation |
| --- | --- | --- | --- |
| 200 and 12 | 216,000 frames/s or 3.0 GB/s | 131,000 frames/s and 2.4 GB/s | 682 |
| 200 and 24 | 334,000 frames/s or 6.0 GB/s. It was 9.8 GB/s for `f816d3d`. | 256,000 frames/s and 4.1 GB/s | 719 |

- **Frames limit the latency.** Each worker keeps a frame in flight to each memory server, so a cycle over
  all links takes 12 to 18 ms with 200 workers. The median insert takes 9 to 10 cycles.
- **Bytes limit the rate of 12 memory machines.** 15M ops/s would need 10 GB/s.

| 200 and 12 machines, 3.5M ops/s | Result |
| --- | --- |
| Bulk load by 200 machines | 135 s, 22M entries/s |
| Pool, after all runs | 70.3 bytes per entry |
| p50 of lookups, scans and inserts | 47, 52 and 182 ms |
| p99.9 | 3.7, 3.5 and 2.3 s |
| Default cache of 512 MiB | A lookup takes 1.25 round trips and 5 at p99, against a target of 1.2 and 5. |

### Faults at 3 billion entries

At 3M ops/s, one of the 12 memory servers was paused for good. That is 86% of the highest rate that 0.4.1 ran on its machines, and 71% for `f816d3d`.
**With so little headroom, 0.4.1 did not catch up until the load stopped.** The remaining links probably could not carry the load, the shard copies and the retries.

| Measure | 0.4.1 | `f816d3d` |
| --- | --- | --- |
| Throughput | 1.7M at first, 2.3M to 2.9M from 6 s on, and then down to 1.4M when the load stopped after 50 s | 2.2M, 2.3M and 2.6M in the three lowest seconds, and then 3.2M or more until the backlog had cleared |
| p99 was back | Never | After 12 s |
| Slowest operation. The target for tail inserts is 2 s. | **128 s** | 10.7 s |
| Failed attempts | 40 million | 314,731 |
| Sessions that ended, besides the 200 of the old epoch | 94 | 0 |
| Re-replication | 83% after 72 s | Under 50 s |
| Wrong answers, and missing entries in a full scan | None in 3.12 billion entries. 1.8 million answers could not be judged, since writes were overdue. | None in 3.21 billion |
| `check` in 96 shares | 95 were clean, and one could not connect. | Clean |
