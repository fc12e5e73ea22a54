# A key returned after a range delete in a shard without a backup

**Found by** a model-run test of `recover` on real processes.

**How it showed.** An insert reached only the backup, which then stopped, and returned `UNKNOWN`. A `DELRANGE` over its key succeeded, although a `DEL` failed for lack of a backup.
After a crash of the primary and `recover --accept-loss`, the key existed, in 10 of 11 runs.

**Cause.** A range delete waited for a writable leaf only if that leaf had a key in the range. But its success also orders it after every write that has returned, and a recovery can still replace a leaf with one copy.

**Fix.** Each leaf of the range must be writable, also the two at its ends that are checked without their lock.

**Cost.** A range delete over an empty range times out in a shard without a backup, and waits for the copy of its groups during a re-replication. While some shard is not writable, the check of the low end takes two more reads.

**Tests.** `a_range_delete_of_absent_keys_needs_a_backup_like_their_deletes`, and `a_range_delete_needs_a_backup_of_the_unposted_leaf_at_its_low_end`, which fails without the check of the low end.
Its first form passed without that check: on the worker whose deletes had just timed out, the read of the low end timed out too, and the range delete locked the leaf.
