# Bug: `Worker::close` abandoned a long range delete without a completion

**Found by.** a model-run comparison of the documents: `submit` promises exactly one completion, and `close_with` said that it
could omit one.

**How it showed.** A range delete that took more than twice the timeout stopped midway, with no completion, and the worker left
its locks to a recoverer.

**Cause.** `close_with` had one deadline for all pending requests. The timeout of a range delete or a load applies to each step,
and a write in flight has `outcome_timeout` more.

**Fix.** `close_with` has no deadline of its own, since the engine ends each request. If the event loop fails, the pending
requests complete as cancelled.

**Cost.** `close` takes as long as its longest request.

**Test.** `a_closing_worker_finishes_a_range_delete_that_takes_longer_than_two_timeouts` in
`crates/farleaf/tests/library/lifecycle.rs`. The failure of the event loop has no test.
