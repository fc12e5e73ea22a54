# `recover` ended at the first pause

**Found by** the audit `keeps_every_promise_under_faults`, once in about 115 runs on a busy machine. `recover --accept-loss` exited with status 1 and no output, and the audit had discarded its standard error.

**How it showed.** The message of that run is lost, so its cause is not certain. On real processes, a pause of `recover` for 2.5 s or of one survivor for 0.7 or 2 s at a random moment gave the same symptom in 15 of 44 runs,
with "the pool is changing its configuration" or "no reply". The pool can then stay stopped, and an acceptance that has begun costs a whole salvage and another restore. Drains and additions beside 60 runs ended none.

**Cause.** Only the opening of a lease was repeated. Any step whose lease ended early, by its timeout, a new epoch or 500 ms of silence of a member, ended the command.

**Fix.** Such a step starts again under the same owner, and a salvage starts again from its survey. The audit reports the standard error of a command.

- Repeating the whole command would not do. A new owner forces a salvage, and refuses the acceptance.
- The same owner stays in its epoch, so nothing fenced the writes that a paused member still had in its sockets. The next step revokes the failed lease on every member first.
- A repeated step of `recover --force` would have given up a survivor that was only paused. A step now waits for a server that has become silent since the first lease.

None of 44 runs failed afterwards, nor of 74 more that also compared the keys.

**Cost.** If a member hangs for good during a recovery, the error comes 10 s later. A server that is silent for 1 s at the start still counts as missing.

**Tests.** `a_recovery_outlasts_a_pause_of_its_process` and `a_recovery_waits_for_a_survivor_that_pauses` sweep the moment of the pause, and each catches a seeded bug. No test depends on the revocation.

## Open

An independent, model-run test of this fix paused `recover` for 2.5 s within its first 4 ms, and 7 of 40 runs failed with an unreachable server. No failure is repeated before the command has seen the pool. It also paused `restore` for 0.7 to 2.5 s,
and 22 of 84 runs failed, mostly with a lost lease, since only a timeout is resumed. Both commands are safe to repeat. Neither case has a test.
