# What the fixes of 0.5.0 cost

Commits b4c00d9 and 9a12b31 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores. Both were built without LTO.
The fixes were measured together, so no figure belongs to one of them. Every run passed its checks.

```sh
CLUSTER="--memory-servers 12 --memory-threads 1 --compute-servers 26 --pin --entries 20M --ramp"
farleaf bench $CLUSTER --rate 5M --duration 3s
farleaf bench $CLUSTER --rate 12M --duration 2s --write-timeout 20s
farleaf bench --memory-servers 6 --compute-servers 8 --driver resp --entries 5M --rate 500k --duration 2s
```

| Figure | b4c00d9 | 9a12b31 |
| --- | --- | --- |
| Load, million entries per second | 16.4, 33.1, 32.2 | 37.5, 36.9, 42.4 |
| Lookup p99 at 5M, ms | 3.97, 2.94, 3.62 | 4.06, 3.36, 3.04 |
| Insert p99 at 5M, ms | 7.04, 5.76, 6.21 | 7.10, 6.08, 5.82 |
| Scan p99 at 5M, ms | 4.29, 3.55, 3.81 | 4.42, 3.87, 3.62 |
| Completed of 12M, million per second | 8.30, 8.77, 8.70 | 7.72, 8.30, 7.98 |
| RESP lookup p99, ms | 1.61, 1.41, 1.38 | 1.71, 1.60, 1.53 |
| RESP insert p99, ms | 2.59, 2.21, 2.17 | 2.75, 2.56, 2.43 |

The overload completed less in all three pairs, by 8% in the median. The RESP p99 was higher in all three, by 13% for lookups and 16% for inserts.
Dumps, images and large values were not measured.

Two earlier measurements show the noise of the overload: a30f672 completed 8% less than b4c00d9, and the later 8e37583 1% more.

## After the later fixes

The same runs with 0e68dce, on a host whose other guests delayed both commits:

| Figure | b4c00d9 | 0e68dce |
| --- | --- | --- |
| Lookup p99 at 5M, ms | 258, 4.80, 10.9 | 17.7, 5.12, 4.67 |
| Insert p99 at 5M, ms | 598, 8.70, 20.0 | 33.8, 8.45, 8.32 |
| Completed of 12M, million per second | 6.44, 6.83, 6.17 | 6.00, 5.80, 7.02 |
| RESP lookup p99, ms | 1.85, 1.70, 1.71 | 2.11, 2.08, 1.98 |
| RESP insert p99, ms | 3.17, 2.75, 2.69 | 3.42, 3.36, 3.13 |

The overload completed 7% less in the median, which is within the noise. The RESP p99 was higher in all three pairs, by 22% in the median.

## All fixes

| Figure | b4c00d9 | 861e8fe |
| --- | --- | --- |
| Lookup p99 at 5M, ms | 3.81, 3.20, 5.05 | 4.48, 3.81, 3.97 |
| Insert p99 at 5M, ms | 6.78, 5.95, 8.57 | 8.06, 6.78, 7.04 |
| Scan p99 at 5M, ms | 4.22, 3.71, 5.25 | 4.86, 4.35, 4.35 |
| Completed of 12M, million per second | 8.47, 8.47, 8.20 | 8.01, 7.76, 8.17 |
| RESP lookup p99, ms | 1.63, 1.58, 1.68 | 1.84, 1.71, 1.77 |
| RESP insert p99, ms | 2.62, 2.53, 2.69 | 2.98, 2.78, 2.98 |

The overload completed 5% less in the median. The RESP p99 was higher in all three pairs, by 9% for lookups and 14% for inserts. The latencies at 5M are within the noise.
