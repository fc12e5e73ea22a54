# An observer fails when the epoch changes

**Found by** simulator seed 7200051 of b4c00d9: "the pool is available: Reconfiguring".

**Cause.** A memory server was stopped for 9 ms. The vote that this started evicted it 150 ms after its return, and it was readmitted
1.9 s later. The run allows for such a late eviction, but listed the lock holders at the instant of that admission. `observe` made one
attempt, which the new epoch ended. The pool itself was not stalled.

**Fix.** `observe` starts again, up to eight times, when the epoch changes. The simulator's checks are unchanged.

**Cost.** None.

**Test.** `an_observer_follows_a_change_of_the_epoch` starts an observer every 200 µs across an admission.
