# A graceful stop lost the replies to applied writes

**Found by** a model-run test of the RESP server.

**Symptom.** After `SIGTERM`, a client that kept sending lost about 20 replies, and ioredis resent its `SET NX` and got null. During a long
`DELRANGE`, the server exited with 0 and answered neither it nor the 100 applied writes behind it.

**Cause.** A connection lingered only if it had already discarded input. The client's next command got a reset, which drops the replies
in the send buffer. And the loop ended at a fixed deadline, whatever was pending. A socket that was accepted just then was never told to close.

**Fix.** A connection that has sent anything in the last 2 s ends its stream and discards input until the client closes, or until 2 s after the
client has acknowledged the last reply. At the deadline the pending commands are cancelled, and their replies are delivered like all others.

**Cost.** A stop takes up to 2 s longer if a recently active client keeps its connection, and up to 30 s for one that reads slowly.

**Tests.** `tests/server/shutdown.rs`.
