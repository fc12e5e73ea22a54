# After an expired command, the next pipeline of the connection fails at once

**Found by.** A model-run test of the RESP server.

**How it showed.** A GET expired during a 2 s pause of `serve`. 5 s later, on an idle server, the next 10 SETs of that
connection got `TRYAGAIN` after 0.2 ms, on 20 of 20 connections. It is a regression: b4c00d9 failed on none.

**Cause.** The event loop reads `connected_at` for the submitter before `run_turn` calls `update_probe`. That turn clears
the probe, but backdates its submissions to the stale time of the probe.

**Fix.** The [proof that the client is connected](bug-closed-connection-multi-key-delete.md) is updated before it is read, and no longer depends on expired input. It costs nothing.

**Test.** `a_pipeline_after_an_expired_command_gets_the_whole_timeout`.
