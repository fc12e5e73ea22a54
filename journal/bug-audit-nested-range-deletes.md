# The audit reached no verdict on nested range deletes

Found by three runs of the [audit](audit.md) with 16 connections per server. Two were inconclusive for a few keys, and the third check did not end.

**Cause.** The search applies equal writes in the order of their ends. A range delete that starts later and ends earlier than a pending one defeats that
order. Each of them may or may not have taken effect just before a later write, so n nested ones left 2^n states.

**Fix.** A range delete that could have taken effect unnoticed becomes optional. After each completion, a state is dropped if another has the same
value, no further step that must take effect, and every write that still can. The verdicts stay exact.

**Tests.** `nested_range_deletes_excuse_one_lost_write_each_and_no_stale_value` nests 100 deletes. They explain 100 vanished writes, and the search reports the
101st, and a stale value. `the_search_agrees_with_an_exhaustive_one` now has 100,000 histories, two thirds of them with extra range deletes.

**On a real history.** A run of 45 s with 40 connections per server and six fault scenarios had 300,160 writes and 15,219 range deletes. The old search had not
finished after 60 s, and gave up on a key with 51 range deletes. The new one took 8 s for the whole history and found no violation. With a read of that key's deleted
value appended, the old search gave up again, and the new one reported the contradiction. More than 128 pending operations on one key are still inconclusive.
