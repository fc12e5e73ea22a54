# A rolling restart reported a failed session

**Found by** the restoration of the check of `a_rolling_restart_under_load_fails_no_request` that no session fails. One of its 12 seeds showed it after unrelated changes of the timing.

**How it showed.** A worker logged "the session has ended: connection reset" and counted `session_failed`, although every server had stopped gracefully. No request failed.

**Cause.** A server stops as soon as no live lease has yet to accept that. A planned change had just ended all leases, so the worker got no reply with the announcement, and saw only the reset.

**Fix.** A lost connection is no failure of a session that takes no writes because of a planned change. The next join still finds and reports a member that is really lost.

**Test.** `a_rolling_restart_under_load_fails_no_request`
