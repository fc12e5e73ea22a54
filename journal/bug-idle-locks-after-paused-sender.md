# Bug: a holder keeps an idle leaf locked for four times the pause of a sender

**Found by** an independent, model-run test of 0.6.0.

**How it showed.** One of two busy compute servers was paused for 3 s, and then the load stopped. `check` went on to count locked nodes for 12.3 s, and for 0.2 s without the pause. 0.5.0 did not do this.

**Cause.** A sender reports its longest recent round trip or pause, and `delegation/responder.rs` takes that for its delay. When the holder defers a write of a slow sender, `cache_lock_for_retry` in `locks/retention.rs` keeps the leaf locked
for four times that delay, so that the retry finds the same lock. That time has no upper limit, and a pause that is over counts like a slow link. By the code, the holder still serves the writes of others and gives the lock up on request.

**Fix.** The leaf is kept for at most 1.5 s at a time. It is kept again, up to the old limit, only while the echo of that sender is missing, since the retry arrives with that echo. After a pause the echo arrives at once.
On real processes, `check` counts no lock after 1.7 s instead of 12.1 s.

| Option | Result |
| --- | --- |
| The timeout is the limit | 5.1 s with the timeout of the library |
| A limit of 1.5 s alone | The writes of a sender with 600 ms of delay needed a second lock and took 4.8 s instead of 3.2 s. |
| A task waits for the echo of each deferred write | It works, but a slow sender with a backlog costs its holder a task per write. |
| **The expiry of the lock checks the echo** | The writes of that sender take as long as before. |

A leaf remembers only its last such sender. An earlier one that is slower still can therefore need another lock.

**A test that depends on its seed.** `the_backlog_of_a_holder_with_a_quarter_of_the_processor_follows_its_range` failed with every variant that had a limit, on the code of 0.6.0. With the last one, the range moved once more while its holder caught up,
and the ninth second had 191,000 of the required 200,000 operations. Without this fix that test failed on three of the network seeds 0 to 5, and with it on the same three and on seed 0.
It passed again after unrelated changes, which is no fix of that weakness.

**Test.** `an_idle_leaf_is_unlocked_within_2_s_after_a_sender_was_paused`. After a pause of 3 s, the lock stays for 1.7 s after the last write, and it stayed for 12.1 s.
`a_sender_with_600_ms_of_delay_writes_to_an_idle_leaf_with_one_retry` fails with the limit alone.
