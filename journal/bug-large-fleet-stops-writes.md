# Above 1,365 workers, a round of moves stopped all writes

**Found by** a model-run review of the limits, and shown by an independent, model-run test with 1,600 workers.

**How it showed.** After `add`, or the restart of a memory server, no write succeeded any more, while `status` exited with 0. Above 1,792 workers, every new epoch also kept some of them out for 3 s.

**Cause.** A planned change waited until the slots sufficed for two more epochs, which in a large fleet meant the release of every earlier lease. A release followed the settlement, and a claim in a moving shard could be settled only after that change. Three modules had arithmetic of slots, each with other factors.

**Fix.** No change waits for a slot, and `slots.rs` has all the arithmetic.

- Once more than 7/16 of the slots are used, a lease of an earlier epoch is released as soon as it is settled. Its mailbox peers have ended too, so they need no delay.
- Once no session can start, a rolled-back lease is released after half a second even if it is not settled. That was already so while a shard had no backup.
- A joining worker that releases a lease copies the groups that its rollback waits for. It used to wait for them forever.
- Only sessions count toward the limit of 3,072, so `add` keeps no worker out.
- A later recoverer first checks that the lease is still listed. Its slot is now reused at once, and each would have repeated the work on the lock lists of another lease.
- `status` reports writes as stalled if one epoch has held them for 3 s.

**Options.** More slots only move the limit, and change the image. Skipping the check in the epoch of the moves leaves the 3 s. A worker that releases its own previous lease before it joins never settles it.

**What failed.** The fix changed the random choices of `no_write_times_out_among_holders_that_exit`, and one of its 1,000 workers timed out. It had slept through the 150 ms in which newer workers took all released slots. A waiting worker now retries sooner when the release delay of a lease is about to pass.

**Results.** In the simulator, 768 workers in 1,024 slots each wrote a large value in every round, through an addition, a restart, and the loss and return of a zone. The slowest round took 0.52 s. With 1,536 in 2,048 slots it took 0.67 s, in a run that was stopped before its final check. With 3,072 workers in 4,096 slots, the addition and the restart passed, and no round took more than 1.3 s. That run needed 18 GB, and was stopped during the loss of the zone after 36 minutes of processor time. The simulator charges no time for the listings of the leases. 1,600 real workers did not all join on a busy machine. With 64 real workers and 1,536 idle leases, `add` paused the writes for 1.1 s and a restart for 1.3 s.

**Cost.** The claims of a lease that is released unsettled wait for the sweep if their settler loses its session. After an early release, a recovery from a second loss no longer knows whether that lease was revoked, as was already so after 3 s.

**Tests.** `large_fleet/slots.rs` has the proportions of 1,600 and of 3,072 workers. The random seeds give a large fleet 2.5 slots per worker, and 3 of the first 29 then failed on the old code. The test that required the wait for slots is gone with it. The seeded bug `change-awaits-slots` restores that wait, and `seeds_catch_a_change_that_waits_for_slots` requires that a seed finds it.

**A blocked merge.** The review also predicted that `add` never finishes in a full pool, if an ended lease has claimed a leaf whose merge needs a node. With the old wait, that case took over 6 s instead of 1.5 s, but it finished:
the first recoverer that tries the merge takes the claim over and ends it, so the settlement of the next epoch does not wait for the merge. No change waits for a settlement any more.
`a_blocked_merge_in_a_full_pool_delays_no_addition` covers it.
