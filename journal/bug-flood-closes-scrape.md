# A flood of the metrics port closed the connection of a scrape

**Found by** an independent, model-run test of RESP clients.

**Effect.** Bursts of 3,000 connections to the metrics port of `serve` failed about one of 330 scrapes.

**Cause.** Each connection beyond 64 closed the oldest one. That could be a scrape whose request was still on its way, or one that waited for the query of the pool.

**Fix.** The kernel keeps a connection until its first bytes arrive (`TCP_DEFER_ACCEPT`). A connection that waits for its response is not closed, and no connection is accepted while 32 wait. The second rule alone still failed 2 and 6 requests in two runs. With both, none of about 630 requests failed in two runs.

**Cost.** While 32 scrapes wait for a pool that does not answer, a readiness probe waits with them.

**Test.** `further_connections_close_no_scrape_before_its_request_or_its_response`.
