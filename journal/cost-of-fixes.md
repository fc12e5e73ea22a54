# What the fixes of 0.5.0 cost

Commits b4c00d9 and a30f672 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores. Both were built without LTO.
The fixes were measured together, so no figure belongs to one of them. Every run passed its checks.

```sh
CLUSTER="--memory-servers 12 --memory-threads 1 --compute-servers 26 --pin --entries 20M --ramp"
farleaf bench $CLUSTER --rate 5M --duration 3s
farleaf bench $CLUSTER --rate 12M --duration 2s --write-timeout 20s
farleaf bench --memory-servers 6 --compute-servers 8 --driver resp --entries 5M --rate 500k --duration 2s
```

| Figure | b4c00d9 | a30f672 |
| --- | --- | --- |
| Load, million entries per second | 19.0, 34.1, 34.8 | 40.8, 34.3, 42.4 |
| Lookup p99 at 5M, ms | 5.31, 3.68, 2.85 | 4.93, 3.10, 2.98 |
| Insert p99 at 5M, ms | 7.23, 6.40, 5.70 | 7.04, 5.89, 5.70 |
| Scan p99 at 5M, ms | 4.61, 4.06, 3.55 | 4.67, 3.77, 3.65 |
| Completed of 12M, million per second | 8.74, 8.84, 9.21 | 8.16, 8.80, 7.28 |
| RESP lookup p99, ms | 1.57, 1.57, 1.28 | 1.65, 1.55, 1.44 |
| RESP insert p99, ms | 2.46, 2.50, 2.00 | 2.59, 2.43, 2.30 |

The overload completed less in all three pairs, by 8% in the median. The ranges overlap in every row. Dumps, images and large values were not measured.
