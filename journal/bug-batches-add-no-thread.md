# A client added no thread for a load of `get_many`

**Found by** a rerun of the script of [an earlier bug](bug-added-thread-other-pool.md). Eight callers of `get_many` got no second thread in 10 of 13 runs. No release has it.

**Cause.** The [fix for slow links](bug-large-calls-on-slow-links.md) cut messages to 256 keys. The worker waited for its callers after each, and used about 70% of its core in turns of about 220 µs. Saturation needed 85% and 300 µs.

**Fix.** A message has 4,096 lookups again, and the worker runs a sliding window of 256, each with its own timeout. The windows bound its load, so a worker also counts as saturated with 20% of its core and a mean of four batches that have waiting lookups.
Messages that a timeout has made smaller double again while they take at most a quarter of the timeout.

| Failed attempt | Result |
| --- | --- |
| Messages that grow with the measured rate | It added threads in 7 of 7 runs. But at 1 MiB/s, expensive lookups after cheap ones timed out. |
| The sliding window alone | It added a thread in 1 of 2 runs. |
| That window, and four waiting batches with 85% of a core | It added a thread in 8 of 15 runs. On a quiet host the worker used about 60%, probably since it waits for the pace of its frames. |
| The same, together with an adaptive bound on reads of large values and another rule for repetitions | It was to make `get_many` reliable at 1 MiB/s too, but one such test timed out in 7 of 24 runs. That cause is not traced, and a large call can still time out on such a link. |

**Cost.** The last worker of a client that may grow counts its batches in each turn.

**Tests.** `a_worker_runs_many_windows_of_a_get_many_without_its_caller` and `many_batches_saturate_a_worker_unless_it_hardly_runs`.
