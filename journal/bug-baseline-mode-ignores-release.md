# Bug: a busy worker in a baseline write mode ignored requests for its lock

**Found by** a simulated test of mixed write modes on one leaf.

**Cause.** In the modes `spin` and `handover`, a commit task unlocked the leaf by itself. That bypassed the lock table, which leaves a requested lock to others for six round trips. The next attempt of the same
worker then followed the unlock in one frame, and always won.

**Fix.** A requested lock goes through the lock table in every mode.

**Test.** `no_write_mode_starves_another`.
