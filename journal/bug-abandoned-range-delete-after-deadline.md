# The DELRANGE of a closed connection deleted writes after its deadline

**Found by** a model-run test of the RESP server.

**How it showed.** A client sent long `DELRANGE`s and closed at once. Acknowledged `SET`s that began 1.51 s later, with a timeout of 1.5 s, were deleted in 8 of 12 trials.
If the host of `serve` froze for 0.64 s, so were those that began after 1.82 s, in 20 of 44. This is data loss.

**Cause.** The engine restarts the timeout of a range delete at each step. Only the maintenance of `serve` checked the [proof of the connection](bug-closed-connection-multi-key-delete.md), eight times per timeout.
After a pause the worker ran first, and committed the leaves whose locks it had got meanwhile.

**Fix.** The deadlines (`range_deadlines.rs`) are the cancellation source of the worker, which it asks before it uses any reply. A lock that was granted after a later write arrives after the deadline, so it is never used.

**Cost.** One clock read per poll while a range delete runs. A pause of `serve` of seven eighths of the timeout can now stop the range delete of a connected client.

**Tests.** `the_range_delete_of_a_closed_connection_destroys_no_write_that_begins_at_its_timeout`, and `the_range_delete_of_a_closed_connection_destroys_no_write_after_a_pause_beyond_its_deadline`.
The second pauses a real `serve` and stalls its requests in a proxy. It lost writes in 4 of 4 runs without the cancellation source, and in none of 48 with it. An idle server lost none either way, so the test keeps it busy with `PING`s.
