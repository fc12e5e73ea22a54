# Open: `recover` fails on a slow link

**Found by.** A model-run test of the operator's tools.

**How it showed.** `recover` and `check` failed on a link of 20 Mbit/s.

**Cause.** In `check`, queued reads delay the heartbeats until the lease expires. That of `recover` is not confirmed.

**Attempt.** A window of frames that follows the round trips of large frames did not fix `recover`. There is no test yet.
