# Bug: pauses of a whole machine ended healthy sessions

**Found by** model-run tests that paused all processes. After two pauses of 1.4 s, about 9 sessions per second ended for up to 33 s, and 1% of the writes had an unknown outcome.
Four shorter pauses ended sessions once.

**Cause.** The rules for [slow](bug-slow-holders.md) and [paused](bug-pauses-below-lease-time.md) holders ended a session by the worker's own timers, which cannot tell whether anybody else ran.
The loop had a second cause. A late worker ended its session as soon as it had a leaf and a sender, and its peak delay expires only within one session. So no session lasted long enough.

**Fix.** A worker ends a session itself only for a slow round trip of that session that no pause explains. For pauses, a [waiter decides](bug-pauses-below-lease-time.md).

**Tried first.** A lease of 0.1 s on the home replaced the rule for short pauses. It let pauses of 0.1 s delay an insert for 4.6 s, and two long pauses still ended each session once.

Then the holder asked the memory servers to end its lease unless they had been paused too. The figures below are of that rule.

**Tests.** `two_long_pauses_of_the_whole_machine_end_no_session`, whose three workers lost up to 21 sessions before, and `short_pauses_of_the_whole_machine_end_no_session`.
On real processes, sessions ended in 8 of 14 series of pauses before, and in none of 14 now. The loop did not recur in those runs of the old code.

**A second attempt.** The mark of a slow round trip at first lasted for the whole session. A model-run test paused one memory server for 0.35 s, after which pauses of the machine ended sessions again in 7 of 8 runs.
It now expires with the peak delay: `pauses_of_the_whole_machine_end_no_session_after_an_earlier_slow_round_trip`.
