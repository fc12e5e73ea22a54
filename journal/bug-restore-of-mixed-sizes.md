# The dump of a full pool with mixed value sizes did not fit

**Found by** a model-run test of backups.

**How it showed.** A pool with values of 1,000 and 8 bytes became full, and went on accepting small values in its leaves. A `restore` into a pool of the same size failed with "the pool is full",
with up to 9% of the entries left.

**Cause.** The complete packing considered only geometries with at least a quarter of the usual number of slots. The source's leaves had kept one slot from the time when they held few, large entries.
With more slots, the room before each large entry is wasted.

**Fix.** It considers every geometry.

**Cost.** A completely packed leaf often has one slot, so a lookup in it reads the whole node until an insert splits it.

**Test.** `a_full_pool_with_small_entries_between_large_ones_fits`.
