# A server with slow syncs kept new processes out of a serving pool

**Found by** an independent, model-run test of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A member with syncs of 300 to 470 ms stayed in the pool, but `put`, a restarted `serve` and `add --replace` could not join. | The silence timeout follows the peak round trip, which only verbs updated. A new process had only made control calls, so its first write counted as silence after 500 ms. | The time of the call that opens the lease counts toward the peak. |
| `status` listed that member as unreachable. | An observer gave two control calls 1 s together, and each waits for up to two syncs. | Each call gets that second. |
| With an evicted server of 600 to 1,500 ms per sync among at most two addresses, `put`, `dump` and the start of `serve` failed. | A new process opened a lease on each address that is no member, to read its pool id. | A server whose incarnation the configuration lists belongs to the pool, and needs no lease. |

The votes are unchanged. If a joining worker waited longer before it votes, a server with syncs of 800 ms would no longer be evicted. It still is.

An observer could also wait for as long as a call is pending. That was dropped before any run: a stalled disk would fail the call after 2 s, and `status` would start again instead of listing the server.

**Result.** On real processes with syncs of 330, 400 and 450 ms, no lookup sample and no command failed, and `add --replace` took 27 and 34 s. Beside the evicted server no command failed either.

**What remains.** Writes still run at the rate of the slow disk (S12). With at most half of its addresses members, a new process still waits up to 2 s for an evicted server that is slow or silent, and `dump` does so five times.

**Tests.** `slow_joins.rs`, with the seeded bugs `join-ignores-call-time` and `confirm-evicted-server`
