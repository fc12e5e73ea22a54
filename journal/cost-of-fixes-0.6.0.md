# What the fixes of 0.6.0 cost

We timed the parcel mix on `bcab2b16`, before the fixes, and on `2f9943cd`, alternately and three times each. The machine had 32 AMD EPYC cores and ran nothing else.

```sh
bench="farleaf bench --memory-servers 12 --pin --ramp --entries 20M --write-timeout 20s --warmup 700ms --duration 2s"
$bench --compute-servers 26 --rate 5M,16M
$bench --compute-servers 20 --rate 3M,14M --durable
$bench --compute-servers 26 --rate 2M,9M --driver resp --batch-interval 300us
```

| Case | Million operations per second at saturation, before | After | Insert p99 in ms at the lower rate, before | After |
| --- | --- | --- | --- | --- |
| Library | 10.61, 11.50, 10.69 | 10.43\*, 10.46, 11.44 | 10.2, 7.4, 8.8 | 29.7\*, 8.4, 8.8 |
| Library with the redo log | 8.00, 9.45, 8.56 | 7.80\*, 8.65, 8.96 | 28.7, 40.4, 23.8 | 31.5\*, 20.2, 27.9 |
| RESP | 5.24\*, 6.58, 6.65 | 6.54, 6.39, 6.40 | 48.6\*, 8.4, 9.1 | 12.7, 16.0, 8.3 |

\* The host took over 5% of the processor time of that run.

Every answer was right, and no operation failed. The medians changed by -2.2%, +1.0% and -2.8%. The first two are within the noise. All three RESP runs are below both undisturbed runs of the old code, and two have a higher p99, so RESP has probably lost 2 to 3%. We did not trace that.

## The release against `55b4b4f5`

We ran the same commands on `55b4b4f5` and on `b541d97d`, alternately and three times each, with the release profile. The later commits change only the timeouts of backlogged RESP connections.

| Case | Million operations per second at saturation, `55b4b4f5` | `b541d97d` | Insert p99 in ms at the lower rate, `55b4b4f5` | `b541d97d` |
| --- | --- | --- | --- | --- |
| Library | 10.3, 10.3, 9.27\* | 9.89\*, 11.0, 9.03\* | 9.2, 8.3, 18.2\* | 23.8\*, 7.0, 45.1\* |
| Library with the redo log | 8.33, 8.02, 5.74\* | 7.29\*, 7.33, 7.09\* | 23.3, 24.1, 97.3\* | 38.9\*, 32.0, 57.9\* |
| RESP | 5.42, 6.05, 5.15\* | 5.99\*, 5.85, 5.32\* | 37.9, 9.2, 38.4\* | 15.2\*, 13.2, 66.6\* |

Every answer was right, and no operation failed. Without the log and through RESP, the differences are within the noise. **With the redo log the release is about 10% slower:** all three of its runs are below both undisturbed runs of `55b4b4f5`, an operation takes 3.8 instead of 3.45 µs of processor time, and the median insert takes 13 instead of 7 to 8 ms. We did not trace that.

The costs for batches, counts, restores and slow disks are in the entries of their fixes.
