# Replicas that differ after the upgrade of an interrupted move

**This is open, and its cause is unknown.**

`test_a_pool_that_was_stopped_during_a_move_finishes_it` in `tests/migration` kills the compute servers of 0.5.0 under inserts, just after a change of an `add` or a `drain` was chosen. It then starts this version, upgrades the pool, and checks it.

On a busy machine, 2 of about 30 runs failed, both after the change `Advance`. In both, every entry was right, but `check` found one unlocked node whose replicas differ.
We do not know whether 0.5.0 had left it so, or whether this version skips a rollback.

The test counts that finding as an expected failure, and fails on any other. Run it with `tests/migration/run -k Advance`, several times at once.
