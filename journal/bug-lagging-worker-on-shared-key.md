# Open: the delete of a lagging worker times out on a key that a near one writes

**Found by** a model-run test of the rule for [lagging workers](bug-slow-majority-below-threshold.md), which caused it. A compute server with four threads and 60 ms of delay sent `SET` and `DEL` for one key,
and a near one sent a `SET` for it every 50 ms. No write was lost.

| | Writes per second of the distant server | Its timeouts in 14 s | Writes per second of the near one |
| --- | --- | --- | --- |
| Before the rule | 16 to 20 | 0 | 2 |
| With the rule | 2 to 8 | 56 and 59 | 19 |

**Cause.** A holder treats a lagging sender as a slow one, so it parks no other write to the key while it waits for the echo of that sender. The near worker writes the key again before each echo arrives.
This extends [the limit of slow workers on a hot key](bug-slow-worker-on-hot-key.md) to workers that are the majority of the senders.

**Test.** `lagging_workers_delete_a_key_that_a_near_one_writes_20_times_per_second` is the expected failure.
