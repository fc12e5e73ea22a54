# Bug: a leaf with a backlog never commits its highest keys

**Found by** an independent, model-run test of the tree.

**How it showed.** 200 RESP connections each kept one `SET` of 64 KiB pending on eight keys, at the default latency and without a fault. Another client wrote one byte to a higher key of the same leaf.
All 8 of its writes got `TRYAGAIN` after 1.5 s, while none of 48,000 large writes failed. With a lower key the median was 50 ms. 70 connections suffice. In 0.5.0 no such write failed.

**Cause.** `take_batch` in `write/combiner.rs` sorts the queue by key, commits the lowest keys that fit the budget of one commit, and puts the others back.
Nothing gives an old operation priority, so new writes to lower keys pass it in every commit for as long as the queue exceeds that budget. The rule exists because commits in order of arrival split off nearly empty leaves.

**Fix.** `write/postponement.rs` records the time and a tick of each commit that leaves operations in the queue. Those that have been left for 50 ms become overdue and precede all others, and newer ones fill the rest of the budget.
The overdue ones are committed from their lowest keys on, and none joins them until all have left. The same rule ends the wait of [a write above a steady run](bug-write-above-steady-run.md). Reads that need the holder had the stamp 0, and now have a real one,
since a stream of them would always count as overdue.

| Option | Result |
| --- | --- |
| The limit is the time after which a reply is overdue | Not built. That is 32 round trips, or 1 s at 30 ms. |
| Overdue operations go in order of arrival | Not built. A long backlog would again split off nearly empty leaves. |
| One tick per queue, and the next 50 ms start once its operations have left | The write of the test took 255 ms. |
| **One tick per commit** | 165 ms |

**Cost.** The lower keys wait for their turn too: the control takes 120 ms instead of 75. No operation becomes overdue in the overloads of `unequal_workers.rs`, `overloaded_holders.rs` and `skewed_writers.rs`, and one commit
of `holder_backlog.rs` has such operations. The watermark and the windows keep those queues within one commit. The three overloads of `unequal_workers.rs` end at the same virtual time with the same event counts as before.

**Test.** `a_write_above_the_keys_of_a_backlog_does_not_wait_for_the_end_of_the_load`. With a round trip of 5 ms, the write took 1.16 s, since it waited for the end of a load of 1 s. The bound is 200 ms.
