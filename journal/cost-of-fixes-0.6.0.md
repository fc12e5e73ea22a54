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

Every answer was right, and no operation failed. The medians changed by -2.2%, +1.0% and -2.8%. The first two are within the noise. All three RESP runs are below both undisturbed runs of the old code, and two have a higher p99, so RESP has probably lost 2 to 3%. We did not trace that, and did not compare with `55b4b4f5`.

The costs for batches, counts, restores and slow disks are in the entries of their fixes.
