# Bug: a rolling restart fails writes

**Found by** `chaos` ([restarts](restarts.md)). Nothing is lost, and no answer is wrong.

**Symptom.** If the next memory server stops as soon as the previous one listens again, writes stall or fail for seconds.

**Cause.** The first server was evicted while it was down, so its replicas are out of date. When the second one stops, the first has not
caught up. In a pool of three, one current server is left.

A restart that did wait for `/ready` still caused unknown outcomes, because a stop was a crash to the pool.

**Fix.** A server that gets `SIGTERM` sets a bit in the lease table version of every reply. Each session then drains, as before a planned change, and calls `AcceptStop`. The server exits when all
sessions have done so, and the usual eviction finds no write in flight. A server first waits up to 5 s for `PermitStop`, which is the time for the previous server to return. The first
version waited for readiness instead. In a pool of four, a server is ready while another is evicted, although its loss would leave shards without a backup.

| Design | Result |
| --- | --- |
| Readmit at once while only two members are left | Built, and removed. The delay has passed by the time a server returns, so the test did not change. |
| A server delays its stop until the pool is ready | Rejected while a stop had to save the memory within its grace period. With the redo log, a kill during the wait loses nothing. |
| A planned eviction before the exit | Not built. It needs a second way to evict, and fails whenever an eviction is refused, as when the whole pool stops. |
| The returned server helps the last member to evict the second one | Not built. It needs acceptors that are no members, and writes would still wait for the copy of every shard. |

A compute server needed no change. It answers the requests that it has read, and their senders repeat the others.

**Tests.** `membership/rolling_restart.rs` restarts every memory server and worker under inserts, increments and batches, and has the restart that ignores readiness.
