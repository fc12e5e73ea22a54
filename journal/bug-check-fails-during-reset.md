# `check` failed while an evicted server was being reset

**Found by** a simulator test of the recovery, which ran `check` just after it.

**Cause.** A new process reads the pool id of each formatted server in its list that is no member. If a readmission reset that server in between, the process reported a restarted member.

**Fix.** It starts again, as after a change of the epoch. **Test.** `an_accepted_loss_keeps_the_acknowledged_writes_of_locked_leaves` met this race once. No test forces it.
