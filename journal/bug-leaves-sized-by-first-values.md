# Bug: splits size their leaves by the first values

**Found by** an independent, model-run test of the tree. Both cases need no fault, and 0.5.0 has them too.

## A leaf that begins with large values

**How it showed.** A client stored records with descending ids, one per pipeline. A record was four values of 1,000 bytes, followed by 150 of 8 bytes. A pool of 62 MiB answered `OOM` after 1.4 MB, at 30 pool bytes per stored byte.
With the large values last, the same data took 3.4. Random ids took 9.7 instead of 2.8, and ascending ids were not affected. Only the sweep merges such leaves.

**Cause.** `list_even_cuts` and the cuts for descending runs in `format/split.rs` divide the entry count by `get_capacity(0)`, the number of entries that fit from index 0 on. Here every part then gets three entries.
The cuts for ascending runs and loads measure each part.

**Fix.** `measure_scale` measures the capacity of each part from the left, and both kinds of cut divide that space instead of the entry count. Entries of one size are still measured once, and are cut as before.

**Test.** `records_that_begin_with_large_values_fill_their_leaves`. One replica of the leaves takes 1.3 bytes per stored byte, and took 22. The bound is 3.6, and the control with the large values last takes 1.8.

## An ascending run whose values shrink

**How it showed.** A run with binary timestamps had 500 values of 400 bytes, and then 34,500 of 16 bytes. These 1.1 MB took 51 of 62 MiB, and 613 of 4,000 later writes got `OOM`. After a pause of 1 s behind the large values, the run took 4 MiB.

**Cause.** A plan in `structure/tail_plan.rs` measures `capacity` and `leaf_entry_count` once. `follow_run` revises the span for the density of the keys, but never for the size of the entries.
So each new leaf gets 9 to 19 entries instead of about 160, until the run pauses for 250 ms or the pool is about 90% full.

**Fix.** A plan ends once the entries of its tail have less than half of the mean size for which it was measured, and the next plan measures them again. The prefix of the plan does not count, since blocks do not store it.
Entries that shrink by less keep their plan, so their leaves can be about half full. A smaller tolerance would end the plans of runs whose sizes vary at random, and readers pay for each new plan.

**Test.** `a_run_whose_values_shrink_without_a_pause_fills_its_leaves` takes 1.5 bytes per stored byte, and took 15. The bound is 3.6, and the control with a pause takes 1.5.

Not every run shows it. The first version of the test had timestamps from 0 in steps of 1,000 and no interval between its pipelines, and took 1.1. With the keys of the report, 33 of 36 combinations of round trip, value size and pipeline size took 3.5 to 16.
The other three had 2,000 large values in pipelines of 10. Why these and the first version escape was not traced.
