# Wrong answers that the benchmark reported

Found by a model-run review of the journal: two reports had been put down to the checker without a proof.

## `uniform-updates`: 701 and 729 wrong answers

A generator knows only its own updates. It takes the version of a value, the time at which its update was due, for the order of the writes, within the
write timeout. An update of another generator that is later than that timeout can follow an own one, and leave an older version. That is linearizable.
Commit 5266ac1 excuses such values in later steps.

The original histories are gone, so the symptom was reproduced. A temporary patch logged every update and lookup with its wall-clock interval, and could switch that excuse off.
A separate script checked each key as a register with unique values, by the zones of Gibbons and Korach. The command was
`bench --workload uniform-updates --entries 20k --memory-servers 3 --compute-servers 3 --rate 1500k,30k --warmup 0s --duration 600ms --write-timeout 300ms`, on 4 cores.

| Excuse | Late writes | Reported as wrong | Overdue lookups, judged or not | Keys that are not linearizable |
| --- | --- | --- | --- | --- |
| Off | 218,624 | 2,414 | 4,321 | 0 |
| Off | 27,108 | 0 | 0 | 0 |
| Off | 387,892 | 3,937 | 66,393 | 0 |
| On | 241,021 | 0 | 10 | 0 |
| On | 338,337 | 0 | 28,531 | 0 |

Each run had 917,068 operations on 20,000 keys, and the script caught all of 1,000 seeded stale reads in each. So in these runs the checker was at fault, also for the lookups
that it leaves unjudged. The entries of the final scan, which count as wrong answers too, were not logged.

After one late write, the benchmark of that time could not tell an overdue answer from a stale one. It [now compares such answers with the acknowledgements](bug-stale-answers-in-overload.md).

## Three scans on large clusters: 278, 308 and 430 wrong pages

These runs were [stopped](large-clusters.md) with writes outstanding, and `verify` then required every scheduled write, sent or not. That alone must give wrong pages. The recorded examples
name writes of the runs, and none of a load. **A lost acknowledged write would have looked the same.** No record of the acknowledgements was kept and the pools are gone, so
neither a loss nor its absence can be established. Since f904b03 a stopped run [records its unfinished writes](stopped-runs.md), and its scan has a verdict. The runs were not repeated.
