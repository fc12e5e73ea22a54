# A pool reset the only server that had its latest data

**Found by** a model-run test of restarts on real processes.

**Symptom.** Three of four servers resumed from copies of old images, and the current one started last. It was evicted, reset and readmitted. Every key had
its old value, and `status` was healthy.

**Cause.** A readmission checked only the pool id and that the epoch was not later than its own.

**Fix.** Before the reset, a worker compares the start records on that server with the starts of the members, and its epoch with the epoch of its eviction. If
either shows a history that the pool lacks, the workers choose `Stop`. No session runs until `recover --accept-loss`, which permits the reset. `add` refuses such a server.
A server that was removed before a recovery is also not reset while that recovery's lost ranges are not accepted.

**Why the rest cannot be fixed.** Old data directories of all members are byte for byte a pool that was stopped then. Old image files alone are [refused](bug-used-image-loaded-again.md).
With one member missing, the pool [waits for it](bug-unverified-images.md).

**Cost.** Two more round trips for each readmission. A pool that used to go on with old data now stops. After `recover --force`, a returning server waits for
`--accept-loss` unless its image is removed.

**Tests.** `scenarios/salvage/old_data.rs`: `a_server_with_newer_data_stops_the_pool_and_is_reset_only_after_an_accepted_loss`,
`a_pool_stops_when_it_meets_the_servers_of_a_second_pool_and_resets_none`, `a_server_with_the_last_copy_of_a_lost_range_is_reset_only_after_an_accepted_loss`, and the
expected failure `old_images_of_all_members_are_not_served`.
