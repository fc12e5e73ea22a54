# `close` aborted a started scan

**Found by** a model-run test of the library. Scans that raced `close` failed with `NotApplied(Closed)`.

**Cause.** Each page is a request of its own, and a `Scan` did not count as a [started call](bug-close-aborts-calls.md).

**Fix.** It does, from its first read to its last. While the client closes, its pages go as batches, which the workers still accept. As with the other calls, `close` gives up on it once the client
has had no request for its timeout. An entry that the scan returns from its page counts as one, and so does a call of `next_page`: two more model-run tests showed that a slow consumer of either looked idle.

**Cost.** Each scan takes a mutex of the client twice. An unfinished scan that is neither polled nor dropped delays `close` by the timeout.

**Tests.** `a_page_that_needs_no_request_restarts_the_idle_time_of_a_closing_client`, `close_finishes_a_scan_whose_consumer_takes_longer_than_the_timeout_for_one_page`, `close_finishes_a_started_scan_and_refuses_a_later_one` and `close_returns_although_a_started_scan_is_idle_and_the_rest_of_the_scan_fails`.
