# Open: a leaf with a backlog never commits its highest keys

**Found by** an independent, model-run test of the tree.

**How it showed.** 200 RESP connections each kept one `SET` of 64 KiB pending on eight keys, at the default latency and without a fault. Another client wrote one byte to a higher key of the same leaf.
All 8 of its writes got `TRYAGAIN` after 1.5 s, while none of 48,000 large writes failed. With a lower key the median was 50 ms. 70 connections suffice. In 0.5.0 no such write failed.

**Cause.** From reading the code: `take_batch` in `write/combiner.rs` sorts the queue by key, commits the lowest keys that fit the budget of one commit, and puts the others back.
Nothing gives an old operation priority, so new writes to lower keys pass it in every commit for as long as the queue exceeds that budget. The rule exists because commits in order of arrival split off nearly empty leaves.

**Fix.** None was tried. [A write above a steady run](bug-write-above-steady-run.md) is postponed in the same function.

**Test.** `a_write_above_the_keys_of_a_backlog_does_not_wait_for_the_end_of_the_load` is an expected failure. With a round trip of 5 ms, the write takes 1.16 s, since it waits for the end of a load of 1 s.
The bound is 200 ms, and the control with a lower key takes 75 ms.
