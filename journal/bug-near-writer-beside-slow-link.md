# Bug: a writer with 100 to 150 ms of delay on one link causes timeouts of a near one

**Found by** the model-run test that showed [block writes over a slow link](bug-block-writes-over-slow-link.md), with a longer delay.

**How it shows.** A compute server has that delay to one of five memory servers, and one client repeats a `SET`. In about half of the runs, a few writes of a healthy server to that leaf time out within 16 s.
Its other writes then take up to 1.3 s.

| Delay | Runs with a timeout before the fix for block writes | After it |
| --- | --- | --- |
| 100 ms | 7 of 16 | 9 of 16 |
| 150 ms | 22 of 44 | 20 of 44 |

**Cause.** Not traced. In two such runs the slow worker committed no block write, found that it was slow, and released the lock on request about 40 times. So it still takes the lock itself.

**Fix.** A slow worker now has its [proxy](slow-holders.md) lock every leaf.

**Test.** `a_writer_with_100_to_150_ms_of_delay_on_one_link_causes_no_timeout_of_a_near_one`
