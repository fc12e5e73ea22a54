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

**Cost.** If a member hangs for good during a recovery, the error comes 10 s later.

**Tests.** `a_recovery_outlasts_a_pause_of_its_process` and `a_recovery_waits_for_a_survivor_that_pauses` sweep the moment of the pause, and each catches a seeded bug. No test depends on the revocation.

## A pause at the start, and a pause of `restore`

**Found by** an independent, model-run test of that fix.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With a pause of `recover` for 2.5 s in its first 4 ms, 7 of 40 runs failed with an unreachable server. | No failure was repeated before the command had seen the pool. | Silence is repeated. A refused connection still fails at once. |
| A survivor that paused for over 1 s at the first lease was reported as missing, with the advice to remove its image. | Only servers that fell silent later were awaited. | Each silent server is awaited once, and the advice is first to bring it back. |
| With pauses of 0.7 to 2.5 s, 22 of 84 restores failed, and a repetition starts from nothing. | Only the timeout of one of several loaders was resumed. | Each chunk, range delete and count starts again after a lost lease, up to 16 times, and after one timeout. |

A repeated chunk is safe, because the configuration still names the restore that may write. One that was replaced or abandoned gets another error, which ends it.

**Cost.** A recovery with a silent server takes 10 s longer, and so does one whose addresses all drop their packets. A restore into a pool that stays unavailable fails after two timeouts instead of one, and it copies each chunk once more in memory.

**Tests.** The two sweeps above now begin at the first verb. `a_restore_resumes_after_stalls_and_an_eviction` covers files and streams, and `a_recovery_waits_if_no_server_answers_at_its_start` the first row.
On real processes, none of 40 runs of the first case failed afterwards, nor any of 42 repairs with pauses of the commands and of the servers.
