# A cut between two zones evicted the one with more compute servers

**Found by** an independent, model-run test of membership.

**How it showed.** With two and three compute servers on the two sides, the larger side was evicted in 3 of 10 runs.

**Cause.** The plurality was taken as soon as more than half of the processes had voted. Workers notice a silence at different ticks, so the first three of five decided.

**Fix.** A worker posts a suspicion of a zone when its examination begins, 250 ms before its vote. A plurality must exceed or equal the votes and the suspicions of every other zone. A majority still wins at once. The previous release reads a suspicion as no vote.

**What failed.** Waiting until no other zone could win would never end, since the workers of a third zone do not vote. A wait of one tick passed in the simulator, and still failed in 3 of 10 runs on real processes: idle workers send a heartbeat only every second tick, and so are up to 200 ms apart. A longer wait would outlast the time for which a session votes.

**Cost.** The eviction waits for the last worker of the losing side, which is up to 200 ms later.

**Test.** `a_cut_between_two_zones_evicts_the_one_with_fewer_workers`.
