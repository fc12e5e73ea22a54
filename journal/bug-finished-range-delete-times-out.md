# A finished range delete timed out

**Found by** one failure of `a_range_delete_does_not_time_out_behind_long_ones_of_other_ranges` on a busy host, with `Incomplete(Timeout)`.

**Cause.** A range delete that has deleted all its keys waits up to 500 ms for the merges of its worker. That wait counted towards its timeout, which is 1 s in that test, so
a pause of half a second failed it. With the test process stopped repeatedly, 2 of 6 runs with pauses of 0.55 or 0.65 s gave the same error, and none of 6 with shorter ones. We cannot prove that the first failure had such a pause.

**Wrong guess.** Passes starve behind the merges of others. In the simulator, the same deletes pass at round trips of up to 80 ms.

**Fix.** The timeout restarts at the end of that wait.

**Test.** `finished_range_deletes_do_not_time_out_in_a_pause_below_their_timeout`.
