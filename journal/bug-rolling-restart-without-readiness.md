# Open: a rolling restart that ignores `/ready` fails writes

**Found by** `chaos` ([restarts](restarts.md)). Nothing is lost, and no answer is wrong.

**Symptom.** If the next memory server stops as soon as the previous one listens again, writes stall or fail for seconds.

**Cause.** The first server was evicted while it was down, so its replicas are out of date. When the second one stops, the first has not
caught up. In a pool of three, one current server is left.

**Why it is not fixed.** A write is acknowledged only when two servers have it. If the pool writes while the first server is down, that
server needs time to catch up, and a restart that waits for nothing leaves none: a shorter readmission delay only narrows the window.
If the pool instead waits for a server that stops gracefully, writes stall for every restart, even one that waits for `/ready`.

| Design | Result |
| --- | --- |
| Readmit at once while only two members are left | Built, and removed. The delay has passed by the time a server returns, so the test did not change. |
| A server delays its stop until the pool is ready | Not built. The wait uses up the grace period of the save, so a stall would become a loss. |
| The returned server helps the last member to evict the second one | Not built. It needs acceptors that are no members, and writes would still wait for the copy of every shard. |

**Tests.** `membership/rolling_restart.rs` has the expected failure. The same restart fails no write if it waits for readiness, or for 1 s, which is enough for the copies of that small pool.
