# Bug: with a short timeout, `close` ended like a crash

**Found by** a model-run test of the library. With a timeout of 250 ms, the `close` of a client that held a hot tail made writes of other clients fail with an unknown outcome.

**Cause.** `Worker::close_with` gave up after twice the timeout of an operation. A closing worker serves its contended leaves for up to 1 s before it releases a lock.

**Fix.** The pending requests [keep their own timeouts](bug-close-omits-completion.md). The release that follows has the limits of the engine: 3 s, and 4.5 s more while scratch slots are scarce.

**Cost.** With a short timeout, `close` can take that long.

**Test.** `a_close_is_graceful_although_it_takes_longer_than_any_operation_may` in `crates/farleaf/tests/library/lifecycle.rs`.
