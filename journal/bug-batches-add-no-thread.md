# Open: a client adds no thread for a load of `get_many`

**Found by** a rerun of the script of [an earlier bug](bug-added-thread-other-pool.md). Eight callers of `get_many` got no second thread in 10 of 13 runs. No release has it.

**Cause.** The [fix for slow links](bug-large-calls-on-slow-links.md) cut messages to 256 keys. The worker waits for its callers after each, and uses about 70% of its core in turns of about 220 µs. Saturation needs 85% and 300 µs.

| Attempt | Result |
| --- | --- |
| Messages that grow with the measured rate | It added threads in 7 of 7 runs. But at 1 MiB/s, expensive lookups after cheap ones timed out. |
| Messages of 4,096 lookups, of which the worker runs a sliding window of 256 | It added a thread in 1 of 2 runs. |
| That window, and a full core with four waiting batches counts as saturated | It added a thread in 7 of 8 runs on a busy host. Its test of expensive lookups after cheap ones timed out in 7 of 24 runs, for a cause that is not traced, so it was left out. |

**Test.** `a_worker_runs_a_get_many_of_4096_keys_without_its_caller` is expected to fail.
