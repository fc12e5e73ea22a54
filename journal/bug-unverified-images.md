# Old images were served while the only current member was still stopped

**Found by** a model-run test of restarts on real processes.

**Symptom.** All members but one resumed from copies of old images. They evicted the last one, and served old values until it
[was found](bug-newer-server-reset.md). In the same way, two servers that `recover --force` had given up restarted from their images, evicted
the survivor if they could not reach it, and went on as a second pool.

**Cause.** The vote trusted members that nobody had verified. The first fix called that unavoidable, since they look like a pool that has restarted and lost one
machine. They do, but that pool can wait.

**Fix.** A process that has compared the start records of all members marks the running start of each as verified. An eviction needs a survivor with
a verified start, or one that never resumed from an image, or an empty server or an old image at the missing address. `status` reports the stop.
The empty server was [later found](bug-second-pool-beside-empty-server.md) to prove nothing.

`recover --force` at first overrode this refusal, and served the old values with "ok". A model-run test of the recovery showed that. Like every risk of old data, it now needs `--accept-loss`, also if
another risk is present.

**Cost.** If all servers restart and one stays away, the pool no longer resumes by itself. It needs any server at that address, or `recover --force --accept-loss`. `RecoveryRisk` has one more variant.
Each join writes one more word per member.

**What cannot be fixed.** Old [data directories](bug-used-image-loaded-again.md) of *all* members, at their own addresses or at others while no original answers, are byte for byte a pool that was stopped
or moved then.

**Tests.** `scenarios/salvage/old_data.rs`: `old_images_are_not_served_while_the_only_current_member_is_stopped`, `abandoned_servers_that_restart_from_their_images_serve_nothing`,
`force_serves_no_old_images_while_two_current_members_are_stopped`, `a_member_is_evicted_after_a_restart_of_all_if_it_has_answered`. Expected failures: `old_images_of_all_members_are_not_served`,
`copies_of_all_images_at_other_addresses_are_not_served`.
