# Open: a write that has timed out in a connected client can still run

**Found by** a model-run test of stock clients. A compute server was paused for 0.65 s. A `SET` timed out in the `redis` crate or in valkey-glide, and then overwrote a later acknowledged one, in 5 of 5 runs with each.

**Cause.** Their default timeouts are 500 and 250 ms, below the server's 1.5 s, and they keep the connection open.

**Why no fix exists.** Such a client sends the same bytes as one that still waits. A lower default timeout of the server would fail valid commands at each failover. The manual names the clients' settings.

**Test.** The expected failure `a_write_that_has_timed_out_in_a_connected_client_does_not_run`.
