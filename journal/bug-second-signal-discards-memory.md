# One stop counted as two signals, so a failed save discarded the pool

**Found by.** A model-run test of restarts and recovery.

**How it showed.** With a disk that was full for 2 s, a `SIGTERM` to every process of `up`, or one `SIGKILL` to `up`, lost the
whole pool.

**Cause.** A second signal meant "make one last attempt and exit". `up` forwards a signal that its children may already have, the
kernel repeats the parent-death signal for each thread, and `SIGXCPU` repeats every second.

**Fix.** No signal that can be handled discards the memory. Counting only a signal that comes some seconds after the failure was
rejected: a supervisor or a script can repeat its signal at any time.

**Cost.** An operator who wants to give up a save must send `SIGKILL`. The log line names the command.

**Test.** `a_server_keeps_its_memory_until_a_failed_save_can_be_repeated`
