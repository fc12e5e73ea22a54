# `recover` ignored the intact image of an evicted server

**Found by** a review of [restarts](restarts.md), and shown by a model-run test on real processes.

**Symptom.** One server stopped gracefully and was evicted. Another crashed before the re-replication ended. Both restarted, and
`recover` listed 14 to 21% of the keys as lost, although the first image had them.

**Cause.** The configuration forgot the extents of an evicted member.

**Fix.** It [keeps them](bug-pending-eviction.md). A group takes no write until it is on the new backup, so `recover` fills each group that the
backup lacks from the former member, and refuses without `--force` while that one does not answer. The exceptions:

| Case | Danger | Treatment |
| --- | --- | --- |
| It was evicted for an old image | Old values | Its starts must include the one that the members have recorded. |
| It was the backup of a commit in flight | The primary rolls a split back and frees the new leaf. The former copy still links to it. | A rollback first has its group copied, so the former copy of that group is never used. |
| It was the primary of a commit in flight | Readers have seen the commit on the promoted backup. | A node that is locked on it is restored only if its holder has left a certificate. Otherwise its range is listed as lost. |
| The new backup was removed too | Nobody knows which groups took writes. | Its own copy words decide if it answers. Otherwise the shard is lost. |
| The shard had no room for a new backup | A rollback cannot wait for a copy. | It [records its node](bug-returning-server-reset.md), which counts as lost. |

The first version gave up every locked node. It still lost 0.5 to 2.4% of the keys in 5 of 5 runs, because a holder keeps its new leaves locked, and an idle holder
looks like one whose commit reached only the backup. Now each session logs its unacknowledged commits in local memory. Its successor has their groups copied, and writes
one word to every member that certifies the old locks.

A holder that dies together with the primary leaves no certificate. Covering that needs a record of each commit on a third server, or reads that wait for the copy of
their group. The second was [built later](bug-second-loss-just-after-eviction.md), and certificates now matter only for shards without a backup.

**Cost.** After an eviction, the rollback of a lock waits for the copy of 1 MiB if the lost server was its backup. Writes to that node waited for it anyway.
Each commit adds one entry to a local queue, and no verb.

**Tests.** `scenarios/salvage/former_members.rs`: `a_recovery_takes_the_uncopied_groups_from_the_image_of_an_evicted_member`,
`a_recovery_takes_nothing_from_a_member_that_was_evicted_for_an_old_image`, `the_locks_of_an_idle_holder_on_an_evicted_member_lose_no_key`, `commits_in_flight_at_the_eviction_change_no_answer`,
`random_stops_and_a_crash_change_only_the_listed_ranges`.

## A scan that got `NoBackup` after the recovery

That test once failed because a scan got `NoBackup` after the recovery. With 70 MiB per server, 200 further seeds did not reproduce it. With 7 MiB, 56 of 300 did: the copies finish between the faults,
the pool evicts two servers, and shards with marked leaves have no backup. The test called the salvage without `restore_backups`, the last step of `farleaf recover`, which readmits those servers.
With that step none of the 300 fails. The test now has the step and both capacities.
