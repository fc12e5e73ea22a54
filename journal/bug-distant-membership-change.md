# `add` and `drain` failed from a round trip of 40 ms on

**Found by** a model-run test of the operator's tools. Commit b4c00d9 has it too.

**How it showed.** On an idle pool, all 26 commands exited after 0.12 s with "the pool is changing its configuration".

**Cause.** The command looked at its join after 100 ms. If the first attempt had not ended, it assumed that error, which is permanent until a pool has answered.

**Fix.** Only an error that has occurred, or the timeout, ends the join. No other caller substitutes an error before its timeout.

**Test.** `a_drain_succeeds_with_a_round_trip_of_100_ms`.

**What remains.** In one run each, `restore` timed out at a round trip of 300 ms, and `add` called its server unreachable at 600 ms. Neither was traced, and neither has a test.
