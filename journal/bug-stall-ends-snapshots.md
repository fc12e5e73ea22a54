# Bug: a stall of the memory servers ended the snapshots of a live creator

**Found by** an independent, model-run test of the core on real processes. Commit `55b4b4f5` has it too.

**How it showed.** After all memory servers had been paused for over 10 s, `SNAPSHOT GET` replied `NOSNAPSHOT`, although the session had survived. No value was wrong.

**Cause.** A snapshot expired by the clock, before the server had read the renewals in its sockets. A lease counts only the time in which its server runs.

**Fix.** At most one second counts between two checks of a snapshot. The snapshot of a failed creator therefore stays longer on a paused server.

**Test.** `the_time_for_which_a_server_is_paused_ends_no_snapshot`. The test of the timeout had let 5 s pass between two checks. It now checks as often as a server does, with the same times for its assertions.
