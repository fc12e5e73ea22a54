# Open: a throttled memory server is not always named within 10 s

**Found by.** The test on fixed links that 4227a7d had removed. It passed when it was restored, and failed a few commits later.

**How it showed.** With 12 workers and a link at a quarter of its speed, `status` named no slow server after 12 s. The p99 was 133
ms instead of 50. No operation failed.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** `a_throttled_server_is_named_and_relieved_within_10_s_on_fixed_links`, which is expected to fail. Its seed and limits
are unchanged, and the half with a delay is an ordinary test.
