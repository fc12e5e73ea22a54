# A degraded pool lost keys in a second crash, although its evicted servers were running

**Found by** a model-run test of `recover`.

**Symptom.** Two of five members stop gracefully, which leaves 15 of 30 shards without a backup. Both start again, but no compute server runs to readmit them.
A third member crashes, and `recover` loses nothing. Then a fourth crashes, and `recover` lost 250 to 1,748 of 5,500 keys, in every run.
With a graceful restart of the third, it lost none.

**The first diagnosis was incomplete.** `assign_backups` took the shards in the order of their indexes, so a shard with a copy in an image could get
the extent that a shard with only its primary needed. That is a fault, but it does not cause this loss. The third member has the only current copy of five shards, so the
first recovery rebuilds the tree. That writes to every shard, and the configuration then forgets all former replicas. Three members have 45 extents for 30 shards, so 15
shards have one copy in any order of assignment.

**Cause.** The recovery outdated the second copies on two running servers, and left those servers evicted.

**Fix.**

- `recover` ends with `restore_backups`, which readmits the evicted servers that answer while a shard has no backup, and waits for the copies.
- Backups are assigned by need: first to the shards whose primary is the only copy, then to those with a replica on a former member, and last to those that are being reset. A former member
  does not count once another server has its address. A shard fits if the earlier ones leave a free extent in total and one off its primary, so no later shard takes the room of an earlier one.
  This replaces the second attempt that `assign_backups` made for reset shards.

**Rejected.** Keeping the former replicas across the rebuild. Their tables and left links would describe the old tree.

**Tests.** `recover_readmits_the_evicted_servers_so_that_the_next_lost_disk_loses_no_key` on real processes, and
`backups_go_first_to_the_shards_without_a_copy_on_a_former_member` on configurations. Each fails without its half of the fix.

The same model-run test found two other losses in 889a350: after the admission of a member that lists no earlier lease, and in a claimed leaf that splits again. They showed in 10 of 24 and 2 of 20 runs.
After the fix for [overlapped leaves](bug-accepted-loss-drops-overlapped-leaves.md), neither showed in 24 runs.
