# Bug: delegated overwrites of one key were declined until they timed out

**Found by** a model-run test of the library and the RESP server. Of 600 `put` calls of 64 KiB on one key through two threads, about 40% timed out on an idle pool.

**Cause.** A parked write waits for an echo, which travels behind the other requests of its sender. If those took more than 20 ms, the holder declined the write, and the sender appended it
to the stream again. So the backlog never shrank.

**Fix.** An echo is not overdue while bytes of its sender arrive. The [bound on the backlog](bug-unbounded-request-backlog.md) limits that wait. It is not enough by itself, since a small ring takes
more than 20 ms for one large value.

**Cost.** Other writes to the key wait until that backlog has arrived, or for half of the timeout.

**Test.** `mailbox_rings.rs`: `large_overwrites_of_one_key_are_not_declined_while_their_stream_advances`
