# Open: a holder keeps an idle leaf locked for four times the pause of a sender

**Found by** an independent, model-run test of 0.6.0.

**How it showed.** One of two busy compute servers was paused for 3 s, and then the load stopped. `check` went on to count locked nodes for 12.3 s, and for 0.2 s without the pause. 0.5.0 did not do this.

**Cause.** A sender reports its longest recent round trip or pause, and `delegation/responder.rs` takes that for its delay. When the holder defers a write of a slow sender, `cache_lock_for_retry` in `locks/retention.rs` keeps the leaf locked
for four times that delay, so that the retry finds the same lock. That time has no upper limit, and a pause that is over counts like a slow link. By the code, the holder still serves the writes of others and gives the lock up on request.

**Fix.** None was tried.

**Test.** `an_idle_leaf_is_unlocked_within_2_s_after_a_sender_was_paused` is an expected failure. After a pause of 3 s, the lock stays for 12.1 s after the last write. In the control without a pause, it is free after 0.1 s.
