# A pool without a reserve gave up the copies on a returning server

**Found by** a review of [an earlier fix](bug-evicted-image-ignored.md).

**Symptom.** A pool without a reserve evicted a server that had stopped gracefully. It returned, and another one crashed during the readmission.
`recover` lost 6 to 25% of the keys in the simulator, although the image had them.

**Cause.** There were two.

- The returning server was the only room for the backups, and was reset before they were copied to it.
- A former backup was not used at all if its shard had no new one, since it might hold a commit that was rolled back. Fixing only the reset still lost up to 22%.

**Fix.** `Readmit` makes the server a member under its old incarnation. Each needed replica becomes an incomplete backup in its old extent. The shard has taken no
write, so the copy changes only nodes whose commit was in flight, and it clears the lock words last. A recovery uses the replica like that of a former member.
A rollback in a shard without a backup first records its node on every member, so only that node is given up.

| Danger | Treatment |
| --- | --- |
| A delayed `Reset` of another worker reaches the readmitted member. | A replica that is not needed never became needed again. That [lost data](bug-second-stop-during-admission.md), and was replaced. |
| The new transfer overwrites the copy words that hid the replica of an earlier former member. | `Readmit` forgot that replica. The same holds. |
| The readmitted member has missed rollback records. | Its start records of other former members are erased, so it is no witness for them. |

**Cost.** A new change and 28 KiB of metadata, within pool format 3. Such a rollback takes two more round trips.

**Limit.** A node that was locked at the eviction is [uncertain](bug-second-loss-just-after-eviction.md) until its group is copied.

**Tests.** `scenarios/salvage/former_members.rs`: `a_returning_server_is_not_reset_while_its_shards_have_no_backup` and
`rollbacks_in_a_shard_without_a_backup_change_no_answer`, each with a seeded bug.
