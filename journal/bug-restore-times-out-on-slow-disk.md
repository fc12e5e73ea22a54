# `restore` with many threads timed out on a slow disk

**Found by** an independent, model-run test of the [backpressure of the log](log-backpressure.md).

**How it showed.** With one of three disks at 4 MB/s, a restore of 100 MiB with 32 threads failed after 12 s, and so did one with 16 threads at 2 MB/s. With 4 threads it finished. A repetition starts over.

**Cause.** All ranges share the slow disk, so the wait of one commit grows with their number until it exceeds the timeout. The first timeout ended the restore.

**Fix.** A loader that times out returns the rest of its range to a queue and exits. Only the timeout of a loader that has run alone is an error. A longer timeout would only have moved the limit. The two restores now take 14 s and 27 s, and one with 4 threads took 14 s at 4 MB/s.

**Cost.** A pool that does not answer fails a restore after two timeouts instead of one. After an outage of one timeout the restore can go on with a single range, and the number never grows again.

**Test.** `a_restore_with_many_threads_ends_on_a_slow_link`
