# Replicas that differed after the upgrade of an interrupted move

**Found by** `test_a_pool_that_was_stopped_during_a_move_finishes_it` in `tests/migration`. It kills the compute servers of 0.5.0 under inserts, just after a change of an `add` or a `drain` was chosen, and then upgrades the pool.

**How it showed.** On a busy machine, 2 of about 30 runs failed, both after the change `Advance`. Every entry was right, but `check` found an unlocked node whose replicas differed.

**Cause.** This release drops the moves from a configuration of 0.5.0, because it moves shards in another way. If 0.5.0 had stored the result of its `Advance` and raised no epoch, a worker still got a session in the epoch of those moves. It started no write, since a change was accepted. But it settled the ended leases, which changes allocation tables and inner nodes, and it wrote those to the old replicas only. It then installed the stored result, in which the target of a move replaced one of them. A loss of the other replica could have revived a freed node or lost a downlink.

**Fix.** A worker that finds an accepted change in a configuration of 0.5.0 installs it before it has a session. It already did so for a possible reinstatement.

**What failed.** We first suspected the early catch-up, which was the newest change, and then the shortcut that frees a lock without a commit mark. But 0.5.0 wrote those marks too, and a kill of its compute server amid overwrites of 66 leaves left no difference. 40 runs of the test with kills after 0, 2 and 150 ms showed nothing. The window lies between the store and the raise, about 10 ms after the log line, which a busy machine reaches by delaying the kill. With kills after 10 to 30 ms, and a lease that delayed the installation by 1 s, 2 of 16 runs failed: those two that had stopped in the epoch of the moves with unsettled claims.

**Test.** The same test no longer accepts the finding, and requires that the first session is in the epoch of the chosen change or later. That failed at once without the fix. One of the two saved data directories had 2 and 8 differing nodes in two more runs without the fix, and none in two with it.

**Cost.** None after the first epoch of this release.
