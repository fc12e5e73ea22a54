# A second graceful stop made the pool give up an intact copy

**Found by** a model-run test of the former members on real processes.

**How it showed.** In a pool of four, A and then B stopped gracefully, so a third of the shards had their second copy only in the image of B. A returned and stopped again before its copies were complete.
One crash then lost 24 to 36% of the keys, in 9 of 9 runs.

| Second stop of A | Cause | Fix |
| --- | --- | --- |
| During its copies, and B returns | The mostly empty replicas of A counted as replacements, so B was reset. | Only a replica that is known to be complete replaces an earlier one. A replica can now become needed again, so `Reset` names the epoch of the server, and a delayed one cannot reach a readmitted member. |
| During its copies, and A returns | A new copy overwrites the markers that tell which groups have changed since B left, so `Readmit` forgot the replicas of B. | The copier first saves the old marker in the clean word of the group. A recovery reads both. |
| Before its first epoch | A had no image and no start record. A recovery could not tell which groups had changed on it, and so used no earlier replica. | The proposer of an admission records on every member that the server is unused, and its first start record replaces that. A recovery skips such a member, even if it has crashed. |

The same happened if the crashed server crashed again while `recover` was restoring groups to it: its incomplete replicas hid those of B. No session runs during a recovery, so they are no longer recorded.
After such a second loss, [uncertain leaves](bug-second-loss-just-after-eviction.md) do not keep their entries.

| Rejected | Reason |
| --- | --- |
| Resume the old transfer with its markers. | A copied group may hold a commit that was rolled back since. |
| A flag in the copy lock instead of a saved marker | It names no shard, so one from an earlier use of the extent could not be told apart. |
| Take a missing start record for an unused member. | A member that joined later has no record either. |

**Cost.** One more round trip per admission, and one word per copied group of a used extent. `Reset` has one more field, within wire protocol 3. While shards have no backup, a returning server is reset less often.

**Tests.** `scenarios/salvage/former_members/repeated_stops.rs`, with the seeded bug `ignore-saved-marker`, and the test of `Reset` in `control_calls.rs`.

## An idle lock

If the stops did not wait until nothing was locked, 6 of 288 simulated runs listed one uncertain leaf, which kept its entries. In the two that were traced, a live worker still held its lock after the last acknowledgement,
and its backup stopped without a replacement. The next session rolled that lock back and recorded the rollback, although no write was pending.
A worker [no longer does so](bug-second-loss-just-after-eviction.md) for its own lock, and none of 1,000 seeds lists a leaf. `an_idle_lock_at_the_stop_of_its_backup_loses_no_key` runs five that did.
