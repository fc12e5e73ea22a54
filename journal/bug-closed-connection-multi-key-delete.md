# A multi-key DEL of a closed connection deletes a later acknowledged write

**Found by.** A model-run test of the RESP server.

**How it showed.** With `memory --latency 15ms`, a client sent a pipeline of DELs of 250,000 keys each, timed out and
closed. A SET that began 2.2 s after the close was deleted 6.1 s after the close, in 2 of 2 runs. This is data loss. b4c00d9
has it too.

**Cause.** The FIN waits in the kernel of the client behind the later DELs. A multi-key command sends no reply before its
last key, so no RST comes, and each completion restarts the timeout without proof that the client is connected. Only range
deletes read ahead to the end of the stream.

**Fix.** One rule for all writes, in `liveness.rs`: the timeout of a write begins no later than the last time at which its client is known to have
been connected, and a range delete stops one timeout after that time. The absence of a FIN is proof only while no input can be held back: the kernel's queue is
empty, and no receive of 16 KiB or more lies within the last two round trips and 20 ms. Otherwise the proof is a new ACK, or a full receive buffer of the client, whose close
would be a reset. A write with stale proof waits for a reply that is on its way. A long `DEL` receives ahead as a range delete does, so that a connected client keeps its proof.
Both do so only after a third of the timeout without proof, and within their share of the memory: the first version read ahead at once, and 12 clients
with pipelined `DEL`s exhausted the budget. Reads need no proof. The rule also closes the case of a range delete with more input behind it than the server buffers.

| Option | Why not |
| --- | --- |
| Only receive ahead | It moves the bug to 32 MiB. |
| Keepalive probes | A closed socket with unsent data acknowledges them. Only new data causes a reset. |
| Send the first byte of the reply early | It tells success from failure. |

**Cost.** A `DEL` or `DELRANGE` that takes longer than the timeout fails with `UNKNOWN` if its client meanwhile sends over 32 MiB, more than the memory budget admits, or a steady
stream of large commands. Such a client cannot be told from one that has left. A connection with a backlog reads `TCP_INFO` about twice per thirty-second of the timeout.

**Tests.** `a_multi_key_delete_stops_if_the_end_of_the_stream_is_behind_further_commands`,
`a_range_delete_stops_if_the_end_of_the_stream_is_behind_more_input_than_the_server_buffers`, and for valid use
`a_multi_key_delete_of_a_connected_client_can_take_longer_than_the_timeout`.
