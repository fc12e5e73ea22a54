# The benchmark judged least in an overload

**Found by** a model-run review of the [overloads on 200 machines](time-breakdown.md), which left 111 and 47 million answers without a verdict.

**Symptom.** After one late write, a step accepted every answer that missed an overdue write of another generator, and did not check the rest of such a page. With half of 24 generators on a second pool, so that no answer had the writes of the other half, the report had 0 wrong answers and 1,850,781 unjudged ones.

**Cause.** Only the writer knows when a write was acknowledged, and generators share nothing during a run.

## Options

A result file may take about 300 KB, since one transfer collects 200 of them. Only the last option was built.

| Option | Result |
| --- | --- |
| Exact lists of misses and of acknowledgements | 555,000 misses and over a million writes for each generator |
| Publish the progress in the pool | It changes the traffic, and fails with the pool. |
| Exact lists for a sample of the writes | It finds only frequent errors. |
| For each writer, the due time before which all its writes were acknowledged | One hung write excuses all later ones. |
| **For each writer and interval of due times, the last miss and the last late acknowledgement** | Every answer has a verdict, the size is fixed, and a hung write excuses one interval. |

## Fix

`overdue.rs` has the two tables, and `merge` or the coordinator compares them. An overwrite of YCSB names no writer, so it has a row for all generators. A step without late writes allocates no table and is checked as before. An overdue page still ends its scan, so the traffic is the same.

The same experiment now reports 107 intervals with stale answers. Four overloads of one pool (`parcel-mix`, `churn`, `ycsb-f`, and `late-arrivals` with `--clock-skew`) had 4.0 million overdue answers, none of them wrong or unjudged.

Two related gaps are closed. `verify` refuses `--rate` without `--after`, and a report with stopped generators has no `end` to pass as `--start`. An entry whose delete was due and certainly not sent is now required.

**What failed.** A page can lack millions of entries, so a long gap is examined once for each writer and interval. With one call for each missing entry, that still took about 10% of the time of 100 overloaded generators. A loop over a vector of inserts takes under 2%.

**Cost.** In an overload of 7 s, a result file grew from 6 to 9 KB. A full table of 200 generators takes under 64 KiB.

## Limits

- A stale answer is found only if it follows the last acknowledgement of its interval. With 200 generators an interval is 1/163 of the run.
- Staleness below `--write-timeout` is still found only for a generator's own writes.
- With `--keep`, an entry that outlasts a range delete has no verdict in a step with late writes. The scan after such a run accepts it too: after a pause of two generators, it had reported 280 wrong pages for such entries.

**Tests.** `a_stale_answer_is_told_from_a_late_write`, `a_lost_overwrite_is_told_from_a_late_one`, `an_entry_whose_delete_was_not_sent_is_required`, `merged_phases_pass_unless_a_process_or_an_entry_is_missing`, and those of `overdue.rs`.
