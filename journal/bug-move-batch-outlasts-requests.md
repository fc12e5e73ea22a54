# Bug: a batch of moves on a slow link can outlast the timeout of a write

**Found by.** The reruns after the fix of [moves to a slow server](bug-moves-to-slow-server.md).

**How it shows.** At 50 to 100 Mbit/s, each batch stops the writes for about 2 s. With four RESP clients, 40 to 60 `SET`s failed in 40 s. Reads continue.
A batch takes longer if its first shard alone does, or if a link becomes slow after the probes: 25 s at 24 Mbit/s in the simulator.
The probes also overestimate a rate limiter whose burst holds them: at 20 Mbit/s with a burst of 64 KB, a model-run test measured 7 s.

**Cause.** All writes wait until the dirty groups of a batch are copied, and a batch that has started is never cut short.

**Attempt.** With batches of 0.75 s that counted every group as full, no `SET` failed in those runs. But each batch is followed by a pause of eight times its length,
so `a_readmission_finishes_under_load` no longer regained the reserve in 15 s.

**Fix.** [Mirrors](mirrors.md) have replaced the batches.

**Test.** `writes_wait_briefly_for_a_move_over_a_slow_link`
