# A range delete that waited only for a cancelled one did not start

**Found by** a model-run test of the RESP server. Commit b4c00d9 has it too.

**How it showed.** A long range delete ran, a second one overlapped it, and a third overlapped only the second. The client of the second closed its connection. The third got `TRYAGAIN` on a healthy pool.

**Cause.** Only the end of a pass started waiting requests.

**Fix.** The removal of the oldest waiting request starts them too. No other waiting request blocks one.

**Test.** `a_range_delete_starts_once_the_waiting_one_that_blocked_it_is_cancelled`.
