# `close` aborted started batches, loads and bulk deletes

**Found by.** A model-run test of the library.

**How it showed.** A `put_many` of 5,000 entries that was pending at `close` failed with `Incomplete(Closed)`, and so did the
other calls that send several requests in turn.

**Cause.** `close` refused every later request, also those of a call that had started.

**Fix.** Such a call registers itself, and sends its requests as messages. `close` refuses single requests and new calls at once,
and messages when the last call has ended. A call whose future nobody polls would then block `close` for ever, so the client gives
it up when no worker has had a request for one timeout.

**Cost.** One lock at the start and the end of each such call.

**Test.** `close_finishes_started_batches_loads_and_bulk_deletes` and `close_returns_although_a_started_batch_is_not_polled`
