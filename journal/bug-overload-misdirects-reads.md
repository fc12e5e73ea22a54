# Open: an overload with many depots misdirects more reads

**Found by** the test suite, after lockstep was [restricted to saturated workers](flow-control.md).

**How it shows.** 12 unequal workers with 300 depots are offered twice their peak. They completed 93% of the peak with no failure, but an operation took 724 bytes instead of 604. The test allows 1.15 times.
Misdirected reads rose from 109 to 211 bytes and lookups from 149 to 184, while commits stayed at 75 to 78.

**Cause.** It is not traced. The test passed on an earlier revision of that restriction, and several other changes landed at the same time.

**Test.** `unequal_workers_meet_those_limits_with_many_depots`, which is expected to fail on the bytes. It still requires the rate, and that nothing fails.
