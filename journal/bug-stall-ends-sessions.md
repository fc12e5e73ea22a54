# Open: a stall of all memory servers ends every session

**Found by** an independent, model-run test that stops all memory servers for 5 s under load. No lease expires, since a server counts only its running time. But all 80 workers ended their sessions after 500 ms, and their writes in flight had an unknown outcome.

## Cause

A worker that hears from no member cannot tell that from a cut of its replies. Its requests could then still renew its lease, so it closes its connections to keep the 2 s bound on locks.

## Why it stays

The worker could stop sending instead, and let each server decide: a running one would end the lease, and a stalled one would not. We did not build that, since it needs three more rules.

- A forced recovery relies on every session ending within 6 s of the loss of a member. No frame could leave until all members have answered.
- The worker would have to probe with new connections, since TCP retransmits rarely after a long cut.
- `/ready` and the errors of requests follow the state of the session.

The new sessions did not delay the backlog in that test. In the first 5 s after the stall the pool completed 125% of the offered rate, on links that were 96% busy and at 489 bytes per operation instead of 463. No further lease ended.

**Test.** `a_stall_of_all_memory_servers_ends_no_session` is an expected failure.
