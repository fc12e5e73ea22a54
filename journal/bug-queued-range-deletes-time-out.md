# Range deletes timed out behind long ones of other ranges

**Found by** a model's reading of the library. In the test, some of 40 concurrent range deletes failed as not applied on a healthy pool.

**Cause.** A worker runs 32 passes at once. The progress of a pass restarted only the timeouts of the waiting requests that overlap it.

**Fix.** It also restarts those that must not overtake such a request and, while all passes are in use, all others. Only a pass that has run for a sixteenth of the timeout does the
latter, because a queue behind short ones is an overload.

**Cost.** Such a request can return after more than its timeout.

**Test.** `a_range_delete_does_not_time_out_behind_long_ones_of_other_ranges`.
