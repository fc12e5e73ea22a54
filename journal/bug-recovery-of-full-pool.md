# `recover` erased the inner nodes of a full pool and could not rebuild them

**Found by.** A model-run test of restarts and recovery.

**How it showed.** With long separators and a pool that was 98% full, every `recover` failed with "no free node", and no command
could read an entry again.

**Cause.** The rebuild took 128 children and halved them until they fitted, so its inner nodes could be half as full as the erased
ones. A leaf that had to be rewritten also got a new layout, which may hold less than a spliced one.

**Fix.** The inner levels are planned against the free nodes: with up to 128 children if that takes at most half of them,
otherwise as full as possible, and otherwise with a downlink for only every second, fourth, ... leaf. Left links lead to the
others, and the sweep inserts their downlinks once there is room. The root alone needs no node, so a plan always exists. A
rewritten leaf keeps its layout, and the leaves for the gaps need no more nodes than the gaps had.

Only the record of the lost ranges can still lack room, if ranges with long fences alternate with surviving leaves in a full pool.
`recover --accept-loss` writes no record, and finishes then. Beside the record of an earlier recovery it also needs `--force`, which the error says.

**Test.** `a_full_pool_with_long_separators_is_recovered` and `a_plan_covers_every_leaf_within_any_number_of_free_nodes`. With
values of 200 bytes the first also passed without the fix, since one lost shard freed enough nodes.
