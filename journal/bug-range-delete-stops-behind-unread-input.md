# Open: a long DELRANGE of a connected client stops if much input is behind it

**Found by** a model-run test of the RESP server. Six clients each pipelined a `DELRANGE` of 3 s and 18 MiB of `SET`s. Most got `UNKNOWN`, and most of the `SET`s were not applied.

**Cause.** A range delete needs [proof that its client is connected](bug-closed-connection-multi-key-delete.md), so all input behind it must fit into the connection's share of the memory, and into 32 MiB.

**Why no fix exists within RESP.** While input is held back, a connected client and one that has closed its socket send the same segments. Continuing would delete acknowledged writes in the second case. Only new
data makes a closed socket send a reset, and the next byte of the stream tells whether the range delete has succeeded.

| Attempt | Result |
| --- | --- |
| Growing the input buffer by an eighth, and then [keeping it in chunks](bug-resp-memory-bound.md) | More input fits. Like a larger budget, that only moves the limit. |
| Urgent bytes of TCP as probes, which are outside of the stream | A later one puts an earlier one into the stream if the client has unread replies. It read `+PONG\r\nxx:5\r\n`. |
| Leading zeros of the integer reply as probes | Not built. A failure could then only close the connection, after which stock clients resend the command. |

**Test.** The expected failure `a_range_delete_of_a_connected_client_ends_with_any_input_behind_it`.
