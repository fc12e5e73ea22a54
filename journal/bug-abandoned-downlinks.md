# Downlinks that were abandoned for lack of a backup stayed missing

**How it showed.** After three quick restarts of memory servers, 1 to 19 splits still had no downlink 5 s later, in 3 of 8 runs. No answer was wrong, but each such leaf costs its readers a round trip.

**Cause.** With two servers missing in quick succession, some shards have no room for a backup. A downlink into such a shard was abandoned, and the claim of its node ended. So no lease recovery found the node. Only the sweep did, at about 80 nodes per second.

The simulator confirmed it with the sweep turned off. On four servers, all 9 runs that abandoned a downlink still had 2 to 62 unfinished splits after 30 s, and none of the 15 other runs had any.

**Fix.** The worker remembers those nodes, and repairs them in its first session with all backups. If it exits before that, the sweep still finds them.

**Rejected.** Keeping the claim would outlive the worker. But a worker could then not close until the backup returns, and its ended lease would keep a scratch slot.

**Test.** `downlinks_that_lacked_a_backup_are_inserted_when_it_returns`.
