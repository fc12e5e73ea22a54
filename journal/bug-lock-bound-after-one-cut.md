# Open: a write exceeded the 2 s bound after one cut

**Found by.** `keeps_every_promise_under_faults`, in one of two test suites that ran side by side.

**How it showed.** A compare-and-swap began 19 ms after another compute server was cut off. It took 2,076 ms, and its outcome was unknown.
No other promise was violated.

**Cause.** Not known. A regression is not ruled out.

**Fix.** None has been tried. No test shows it reliably.
