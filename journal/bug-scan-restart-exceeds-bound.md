# Open: a scan behind rolling deletes outlasts its timeout by 274 ms

**Found by** the test suite, after the changes to [late writes](late-commits.md) and [splits](slow-link-splits.md).

**How it shows.** The timeout of an empty page [restarts](bug-scan-behind-rolling-deletes.md) until the scan passes a key that it has seen ahead. The test allows 250 ms for that, since 100 seeds
once needed at most 175 ms. Of its 12 seeds, 11 now need 9 to 164 ms, and one needs 274 ms. Every scan ends with a timeout, and none with a wrong answer.

**Cause.** It is not traced. The seed passes without the change that makes a sole writer release its leaves early, but a scan then overtakes the deletes in only 5 of 16 seeds.

**Test.** `the_timeout_of_such_a_scan_always_stops_restarting_in_time`, which is expected to fail. The other 11 seeds keep the bound.
