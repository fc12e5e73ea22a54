# A TLS `close_notify` behind a pipeline cancels nothing

**Found by** an independent, model-run test of the [first fix](bug-tls-close-notify-keeps-commands.md).

**Symptom.** A client pipelined 1,000 `MSET`s of one key, sent the alert and kept its socket. They overwrote a `SET` that was acknowledged 2.5 s after that close.

**Cause.** A connection with a full window received nothing, so the alert stayed in the kernel. Unlike the end of a TCP stream, it raises no hangup event. With unread input, acknowledged replies prove that the client is connected, and a socket that stays open acknowledges them.

**Fix.** A TLS connection whose commands wait receives all further input at once, up to 32 MiB and a quarter of its grant, and so finds the alert.

**Cost.** Such input now waits in the server's memory budget, and no longer in the kernel. `redis-cli --tls --pipe` was no slower in three alternating runs on a busy host: 2.1 to 2.2 s against 2.3 to 3.2 s for 600,000 `SET`s, and 4.3 to 4.9 s against 4.7 to 6.5 s for 30 connections with 40,000 each.

**What stays open.** An alert behind more input than that is still found late. The server cannot tell that client from one that streams a large import: both have unread input and acknowledge replies.

Two stricter proofs were built for TLS and removed again. *No proof* accepts nothing while input is unread. *Proof by input* takes the client for connected at a time once the server has read 4 MiB, the default bound on a send buffer of Linux, beyond what had arrived by then. Its receive buffer was cut to 400 KB. These are the failed commands in one run each, with one thread of `serve` and healthy servers:

| Import | Acknowledged replies, as now | No proof | Proof by input |
| --- | --- | --- | --- |
| 1 million `SET`s of 100 bytes | 0 | 905,132 | 0, in 10.1 s instead of 5.9 |
| 16 connections with 200,000 each | 0 | 3,092,806 | 2,059,222 |
| 20,000 `MSET`s of 3 KB that share a key | 0 | 10,698 | 10,555 |

No other proof exists. The alert can be at the end of the client's send buffer, and nothing that the client sends overtakes it. To keep the bound, the server would have to empty that buffer once per timeout, which is 2.3 MB per second for each connection. With finite memory it must then fail every import that runs more slowly, at each attempt. That is worse than this bug, which a client avoids by closing its socket.

A later attempt let all waiting input age whatever completes. It [cancels these commands in time, and ends every long import](bug-backlog-of-connection-runs-late.md).

**Tests.** `a_close_notify_behind_more_than_a_window_of_commands_cancels_them`, and the expected failure `a_close_notify_behind_more_input_than_the_server_buffers_cancels_it`.
