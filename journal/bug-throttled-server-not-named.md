# Open: a throttled memory server was not always named within 10 s

**Found by.** The test on fixed links that 4227a7d had removed. It passed when it was restored, and failed a few commits later.

**How it showed.** With 12 workers and a link at a quarter of its speed, `status` named no slow server after 12 s. The p99 was 133
ms instead of 50. No operation failed.

**Cause.** The link was nearly full, and queued in bursts. Of 600 samples, 214 were at 20 ms or more and 285 between 10 and 20 ms. A late sample added 2 to the score and any
other took 1 away, so the score stayed level.

**Fix.** If a member has clearly less load than a prompt one, a sample above 5 ms and three times the median adds 1 to a score that is above 0. Only a late sample starts or completes a score.

**Limit.** Of about 28 seeds, 6 failed the test before and 2 do now. In those two the round trip is mostly 5 to 19 ms, so the member is rarely late, and is neither named nor avoided.
On a later build it was 2 of 16 seeds. Only the name was missing there: the p99 was 65 and 70 ms against 50 ms, within the limit of the test. The threshold of 20 ms was not lowered. It keeps
the scheduling delays of a busy host from naming a healthy member, and another constant would only move the case.

**Test.** `a_throttled_server_is_named_and_relieved_within_10_s_on_fixed_links`, with its seed and limits unchanged. On 1030ad8 it fails without the fix.
`a_member_that_is_many_times_slower_than_the_others_is_named` is expected to fail.
