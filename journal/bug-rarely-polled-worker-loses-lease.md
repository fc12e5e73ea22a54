# A `Worker` that was polled every 600 ms lost its lease

**Found by** a model's reading of the library, and shown by the test. The manual allows a second between polls.

**Cause.** An idle link gets a heartbeat on the second or third tick after the last one, and each poll advances by only one tick.

**Fix.** A tick that comes more than 200 ms after the previous one always sends a heartbeat. That costs one frame per member after each pause.

**Test.** `a_worker_that_is_polled_more_than_once_per_second_keeps_its_lease`.
