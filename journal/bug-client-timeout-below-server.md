# Open: a write that has timed out in a connected client can still run

**Found by** a model-run test of stock clients. A compute server was paused for 0.65 s. A `SET` timed out in the `redis` crate or in valkey-glide, and then overwrote a later acknowledged one, in 5 of 5 runs with each.

**Cause.** Their default timeouts are 500 and 250 ms, below the server's 1.5 s, and they keep the connection open.

**Why no fix exists.** Such a client sends the same bytes as one that still waits. A lower default timeout of the server would fail valid commands at each failover. The manual names the clients' settings.

**A higher timeout does not suffice for valkey-glide.** An independent, model-run test of stock clients found late writes with `request_timeout=3000`, after restarts of `serve` that took 3.5 s. glide holds calls while it reconnects, counts that wait toward their timeout, and sends those that have a few milliseconds left. They arrive on a new connection, and nothing in them shows their age. The guide now says to wait for 1.2 timeouts of the server after such a timeout. In runs of 12,000 calls and six restarts, 2, 7, 25 and 43 keys were reverted without that wait (four runs), and none with it (three runs; the client of a fourth made no call).

**Test.** The expected failure `a_write_that_has_timed_out_in_a_connected_client_does_not_run`.
