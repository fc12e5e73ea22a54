# After `recover`, a running compute server wrote to an unlinked leaf

**Found by.** A model-run test of restarts and recovery.

**How it showed.** Writes that were acknowledged after the recovery vanished, up to 565 keys in one run, and `check` reported
wrong fences.

**Cause.** A lost shard was reset by writing only its tables and lock words. If its new extent had held the same shard before, the
old node images there still validated for old pointers. A worker kept such pointers in `held_tails`, locked one in its next
session, and served its range from it. The forecast in a surviving tail could have led there too.

**Fix.** A reset into a used extent erases every node image, so no cache or forecast can reach one. The worker keeps its `held_tails`, and finds no valid image at those that were removed.

**Cost.** A recovery writes 1 MiB of zeros per group of a lost shard that gets a used extent.

**Test.** `a_lost_shard_has_no_old_image_in_a_used_extent`, with the seeded bug `keep-reset-images`. Two earlier versions of the
test did not catch that bug: restarted servers are empty, so the lost shards went to unused extents.
`no_remembered_tail_or_forecast_leads_to_a_removed_leaf` appends to 32 runs and reads their recent keys across a recovery. With that seeded bug it lost acknowledged writes. Workers have since stopped keeping
pointers to their tails, and 240 seeds no longer catch it there. The cache is the remaining source of such pointers, so the test now uses a bug that keeps both the images and the cache.
It also requires that either rule suffices alone. `random_losses_catch_each_seeded_bug` catches a worker that keeps only its cache.
