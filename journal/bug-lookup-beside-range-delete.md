# Open: a lookup just before a running range delete can take 62 round trips

**Found by** an intermittent failure of `replies_behind_a_range_delete_block_no_other_connection`.

**How it showed.** At 10 ms of latency, a RESP server deleted 40,000 entries. Ten `GET`s asked for a key outside of the range, in the leaf before it. In 13 of 15 runs one of them took 0.9 to 1.2 s,
and the others mostly 20 to 40 ms. In two traced runs it had 62 round trips. Every answer was right. With 100 entries of 900 bytes between the key and the range, none of 90 took more than 0.16 s.

**Cause.** It was not traced further. Probably the merges behind the delete move the leaf faster than the reader follows it, until the reader asks the holder of the lock.

**Test.** `a_lookup_just_before_a_running_range_delete_takes_few_round_trips` is an expected failure. In the simulator, a lookup took 62 to 74 round trips in each of six runs, with 8,000 or 40,000 entries.
