# Open: the layout of leaves with very long common prefixes can outlast a lease

**Found by.** A model-run test of restores with random shapes of keys.

**How it showed.** One client inserted descending keys into 53 runs, with 248 equal bytes per run and empty values. On a host with three times more threads than cores, a
batch ended with "this compute server lost its lease". Nothing acknowledged was lost.

**Cause.** Such a leaf has about 700 entries, all in one cell of its grid. For each slot, the search for the end of its block tried every remaining entry, and compared
long keys for each. The leaves of all runs overflow in the same poll, which sends no heartbeat.

**Attempt.** The search now tries only as many entries as a slot has bytes, which gives the same layouts and examines a fifth as many entries with 36 slots. In one run side by side, the old
code lost its lease, and the new one took 0.83 s for the same batch.

**What remains.** That margin is small. A bound would need a poll that ends after some time of computation, which the tasks have no clock for. No test shows the rest, since the simulator does not charge for this computation.

**Test.** `the_search_for_the_end_of_a_block_tries_no_more_entries_than_it_has_bytes`
