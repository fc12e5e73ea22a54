# Incomplete requests block every client of a thread

**Found by** an independent, model-run test of the RESP server.

**Symptom.** 7,000 connections without a password, or 60 of a `read-only` user, each sent most of a request and then one byte per 0.8 s. Every `SET` of another user failed.

**Causes.** Each byte counted as progress, so no connection was closed. Unauthenticated connections shared the budget of all. And an idle connection always got room for one more command, so an incomplete request or transaction could grow into the part of the budget that is divided equally.

**Fix.**

- Unauthenticated connections have a sixteenth of the budget together, including what their TLS sessions hold. Beyond it the largest are closed at once.
- A request or transaction beyond its share grows only with the exemption that large replies use, so small commands always find memory.
- A request that expires while it waits for that is dropped as it arrives, and fails with `TRYAGAIN`. The first attempt lacked this: 30 slow senders then kept the shared memory, each got the exemption for 2 s in turn, and a request of 2 MiB behind them waited for over a minute.
- While others wait, the 2 s of a stalled client count from the start of its request or transaction. Time in which the server refuses its input does not count. So a client that needs over 2 s for one request is closed if memory is scarce.

Closing slow senders alone would not do: one that reconnects takes the budget again within milliseconds.

**Tests.** `unauthenticated_connections_share_a_small_budget_and_the_largest_are_closed`, `requests_that_grow_by_single_bytes_block_no_other_connection` and the same for transactions.
