# A TLS `close_notify` behind a pipeline cancels nothing

**Found by** an independent, model-run test of the [first fix](bug-tls-close-notify-keeps-commands.md).

**Symptom.** A client pipelined 1,000 `MSET`s of one key, sent the alert and kept its socket. They overwrote a `SET` that was acknowledged 2.5 s after that close.

**Cause.** A connection with a full window received nothing, so the alert stayed in the kernel. Unlike the end of a TCP stream, it raises no hangup event. With unread input, acknowledged replies prove that the client is connected, and a socket that stays open acknowledges them.

**Fix.** A TLS connection whose commands wait receives all further input at once, up to 32 MiB and a quarter of its grant, and so finds the alert.

**Cost.** Such input now waits in the server's memory budget, and no longer in the kernel. `redis-cli --tls --pipe` was no slower in three alternating runs on a busy host: 2.1 to 2.2 s against 2.3 to 3.2 s for 600,000 `SET`s, and 4.3 to 4.9 s against 4.7 to 6.5 s for 30 connections with 40,000 each.

**What stays open.** An alert behind more input than that is still found late. The server cannot tell that client from one that streams a large import: both have unread input and acknowledge replies. Refusing that proof for TLS would fail every such import after one timeout, so it was not built.

**Tests.** `a_close_notify_behind_more_than_a_window_of_commands_cancels_them`, and the expected failure `a_close_notify_behind_more_input_than_the_server_buffers_cancels_it`.
