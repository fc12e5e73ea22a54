# Open: writes to a shared key time out before a lag is detected

**Found by** a model-run test of the rule for [lagging workers](bug-slow-majority-below-threshold.md), which caused it. A compute server with four threads and 60 ms of delay sent `SET` and `DEL` for one key,
and a near one sent a `SET` for it every 50 ms. No write was lost.

| | Writes per second of the distant server | Its timeouts in 14 s | Writes per second of the near one |
| --- | --- | --- | --- |
| Before the rule | 16 to 20 | 0 | 2 |
| With the rule | 2 to 8 | 56 and 59 | 19 |
| With the fix | 24 to 29 after the first 2 s | 3 and 0, in the first 2 s | 8 to 13 |

**Cause.** A holder treated a lagging sender as a slow one, so it parked no other write to the key while it waited for the echo of that sender. The near worker wrote the key again before each echo arrived.
This extended [the limit of slow workers on a hot key](bug-slow-worker-on-hot-key.md) to workers that are the majority of the senders.

**Fix.** The holder parks such a write unless it can be superseded, or its sender is also slow compared with the median. The echo is overdue three round trips of that sender later than that of a near one.
Without the second part, the holder declined the parked write before its echo could arrive, and the test had as many timeouts as before.

**Cost.** Other writes to that key wait for the echo: up to about 120 ms at 60 ms of delay, and 410 ms at 200 ms.

**Still open.** Until distant workers have detected their lag, they compete for the lock and decline each other's writes, at about seven round trips per attempt. So some writes time out in the first 2 s at 60 ms of delay,
and in the first 5 s at 200 ms. That is older than the rule. Four seeds at each of six delays from 50 to 200 ms had 156 timeouts without the rule, and 94 with the rule and the fix.
A longer wait for the echo of every sender that reports a delay removed only a few of those.

**A slow holder now names its proxy.** A trace showed one more step in those seconds. The distant holder found its lag, unlocked the leaf and told its senders to lock it, and another distant worker won that race.
It now hands the leaf to its proxy. At 40 and 60 ms, 2 of 30 seeds have a timeout instead of 7. We had first guessed that the cached lock expired too early, and keeping it for six peak round trips changed nothing.

**Tests.** `workers_that_have_detected_their_lag_have_no_timeout_on_a_shared_key` covers the fix. `lagging_workers_delete_a_key_that_a_near_one_writes_20_times_per_second` also counts the first seconds. It passes at 40 and 60 ms for its one seed, and longer delays were not measured [again](slow-holders.md).
