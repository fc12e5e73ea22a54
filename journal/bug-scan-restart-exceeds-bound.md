# A scan behind rolling deletes outlasted its deadline

**Found by** the test suite, after the changes to [late writes](late-commits.md) and [splits](slow-link-splits.md).

**How it showed.** The timeout of an empty page [restarts](bug-scan-behind-rolling-deletes.md) until the scan passes a key that it has seen ahead. The test allows 250 ms for that, and one of its 12 seeds needed 274 ms.
Every scan ended with a timeout, and none with a wrong answer.

**Cause.** A page that has passed that key has half a timeout from its last restart. The page checked this deadline itself, and only when it had advanced by a block. In the failing seed the deadline was at 679 ms, and the
page advanced at 665 ms and then not for over 100 ms. A page that never advanced again would have had a whole timeout.

**Wrong guess.** The seed passed without the change that makes a sole writer release its leaves early, so that change was the suspect. The defect was older.

**Fix.** The page stores the deadline in the table of pending requests, whose periodic check enforces it. Over 60 seeds, the scans now outlast their timeout by 3 to 223 ms.

**Test.** `a_scan_of_the_library_that_cannot_overtake_them_ends_at_its_timeout`, with all 12 seeds.
