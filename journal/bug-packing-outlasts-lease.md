# The layout of many leaves in one poll could outlast a lease

**Found by.** A model-run test of restores with random shapes of keys.

**How it showed.** One client inserted descending keys into 53 runs, with 248 equal bytes per run and empty values. On a host with three times more threads than cores, a
batch ended with "this compute server lost its lease". Nothing acknowledged was lost.

**Cause.** Such a leaf has about 700 entries, all in one cell of its grid. For each slot, the search for the end of its block tried every remaining entry, and compared
long keys for each. The leaves of all runs overflow in the same poll, which sends no heartbeat.

**First fix.** The search now tries only as many entries as a slot has bytes, which gives the same layouts and examines a fifth as many entries with 36 slots. In one run side by side, the old
code lost its lease, and the new one took 0.83 s for the same batch.

**It showed again** in a model-run test of full pools, with keys of 10 bytes. Each of hundreds of leaves planned a split for an insert that was then refused. Polls took up to 550 ms, the workers
took themselves for paused and ended their sessions, and hundreds of writes had an unknown outcome without any fault.

**Second fix.** Nothing limited the computation of one poll. The driver now gives the tasks a running clock, and they return to it after a *time slice* of 40 ms (`time_slice.rs` of `farleaf-fabric`).
The engine then sends a heartbeat on each link itself, since the task that does so waits behind the others. The simulator already ends polls between any two tasks.

**Cost.** One read of the clock per four polls of a task. A single task is never interrupted.

**Tests.** `the_search_for_the_end_of_a_block_tries_no_more_entries_than_it_has_bytes`, and `long_computations.rs` of the library, whose polls exceed 250 ms of CPU time without the second fix.
