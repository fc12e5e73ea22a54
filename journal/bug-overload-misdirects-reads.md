# An overload with many depots misdirected more reads

**Found by** the test suite, after lockstep was [restricted to saturated workers](flow-control.md).

**How it shows.** 12 unequal workers with 300 depots are offered twice their peak. They completed 93% of the peak with no failure, but an operation took 724 bytes instead of 604. The test allows 1.15 times.
Misdirected reads rose from 109 to 211 bytes and lookups from 149 to 184, while commits stayed at 75 to 78.

**Cause.** Lockstep cut the running writes of saturated workers to about 2,000, so 30,000 writes of each generator waited for admission while its reads went on. Those reads asked for keys
far beyond the tails. Real processes showed the same: with 3,072 running writes instead of 6,144, misdirected reads took 87 to 100 bytes instead of 38 to 49.

**Fix.** A [watermark at each tail](holder-backlog.md) replaces lockstep. The overload completes 1.26M instead of 0.95M operations per second, at about 520 bytes.

**Test.** `unequal_workers_meet_those_limits_with_many_depots`, which was an expected failure.
