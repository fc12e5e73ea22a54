# Open: inserts wait for seconds while a member has 150 to 350 ms of delay

**Found by** the control runs for [lagging workers](bug-slow-majority-below-threshold.md). On real processes with two compute servers of two threads, the longest insert took 1 to 10 s,
and some runs still had waits of 4 s after 15 s.

The longest insert of the first 4 s in the simulator, which depends on which of four members is [slow](slow-servers.md):

| Delay | Longest insert |
| --- | --- |
| 150 ms | 1.1 to 2.9 s |
| 250 ms | 1.3 to 5.6 s |
| 350 ms | 0.6 to 7.2 s |

**Cause.** Not traced. No worker becomes slow in the simulator, so the rules for [late holders](bug-slow-holders.md) are not needed to cause it. Every step of a split that has a replica on that member waits for it,
which is the likely cause. We do not know why some runs recover within 4 s and others do not.

**Fix.** None was tried.

**Test.** `a_memory_server_with_250_ms_of_delay_delays_no_insert_for_2_s` is the expected failure.
