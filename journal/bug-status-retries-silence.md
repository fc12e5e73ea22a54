# Bug: a running `status` took 35 s to report that no server answers

**Found by** an independent, model-run test of the core on real processes. Commit `55b4b4f5` has it too.

**How it showed.** If all memory servers fell silent while `status` ran, it printed nothing for about 35 s. One that started during the fault failed after 4 s.

**Cause.** Once it had seen the pool, it started again after any error, up to 16 times. That is meant for changes of the epoch, but each attempt waited 2 s for the silent servers.

**Fix.** After a silence it goes on only if some server answers. One of eight `check` commands had shown the same delay. In an independent, model-run test of the fix, `status` failed within 4 s and `check` within 4.6 s.

**Test.** `a_running_status_fails_soon_after_all_servers_fall_silent`.
