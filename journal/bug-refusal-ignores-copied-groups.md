# A refused `recover` listed keys that a forced one kept

**Found by.** A model-run test of restarts.

**How it showed.** After a second loss during a re-replication, `recover` refused and counted 3,767 entries. With `--force` it kept 6,845.

**Cause.** The refused run read only shards with a complete replica. A recovery also keeps the copied groups of an incomplete backup, and takes the others from a former member.

**Fix.** The refused run reads those groups where they are, with the tables that a restoration would write. It still omits the entries of an uncertain leaf whose split was in flight, so it promises none too many.

**Test.** `a_refused_recovery_counts_the_groups_on_new_backups_and_on_former_members`. Without the fix it counts 1,757 of 2,000 entries.
