# Bug: an unreadable inner node in a shard without a backup blocked all reads below it

**Found by** a [review](review.md), as a suspicion. A scenario that crashes a writer after each verb of a commit, and then a memory server of a pool without a reserve, showed it.

**How it showed.** Lookups of intact keys timed out for as long as the shard had no backup.

**Cause.** The crash leaves the blocks of the node retired, and only the holder of its lock accepts those. A reader therefore has the node rewritten. Without a backup nothing is written,
so each descent began again for ever.

**Fix.** The repair keeps a readable image of the node, which it has read under the lock, and the descents of its worker use that. The shard takes no write in that session, and
a route is only a hint. It costs a lookup in an empty map per step of a descent, and up to 4 KiB per such node.

**Test.** `reads_pass_an_inner_node_that_a_crash_left_unreadable_in_a_shard_without_a_backup`.
