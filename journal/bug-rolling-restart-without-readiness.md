# A rolling restart that ignores `/ready` fails writes

**Found by** `chaos` ([restarts](restarts.md)). **Open.** Nothing is lost, and no answer is wrong.

**Symptom.** If the next memory server stops as soon as the previous one listens again, writes stall or fail for seconds.

**Cause.** The first server was evicted while it was down, so its replicas are out of date. When the second one stops, the first has not
caught up. In a pool of three, one current server is left.

**Why it is not fixed.** A write is acknowledged only when two servers have it. If the pool writes while the first server is down, that
server needs time to catch up, and a restart that waits for nothing leaves none: a shorter readmission delay only narrows the window.
If the pool instead waits for a server that stops gracefully, writes stall for every restart, even one that waits for `/ready`.
No change was built.

**Test.** `membership/rolling_restart.rs` has the expected failure, and the same restart with readiness, which fails no write.
