# `bulk_delete` did not end while inserts continued

**Found by.** A model-run test of the library.

**How it showed.** Beside 50,000 inserts per second in its range, it ran until they stopped, and deleted them all.

**Cause.** After each round it listed the fences of the rest again, and ended only when it found none.

**Fix.** All rounds are planned before the first delete. The fences are listed from the end of the range, so ascending inserts add
theirs behind the listing. Against descending inserts the planning ends at the timeout, and the rest is one part. Each part is a
range delete, which ends.

**Cost.** The first delete starts after two round trips per 16,000 leaves or so.

**Test.** `a_bulk_delete_ends_while_inserts_add_parents_to_its_range`
