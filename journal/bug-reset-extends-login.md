# `RESET` restarts the time to authenticate

**Found by** an independent, model-run test of the RESP server.

**Symptom.** A connection without a password that sent `RESET` every 10 s stayed open for ever, so strangers could keep all of `--max-connections`.

**Cause and fix.** Every logout started that time anew. Now only the logout of an authenticated connection does.

**Test.** `reset_does_not_extend_the_time_to_authenticate`.
