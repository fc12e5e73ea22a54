# Stock clients run a write twice after a lost connection

**Found** in the sources of redis-py, go-redis and ioredis. **Open**, as far as the connection is really lost.

**Symptom.** The client reconnects and resends each command without a reply. `SET NX` then reports that its own key exists, and `SET` can undo
the write of another client between the two attempts.

**What the server no longer causes.**

- A [graceful stop](bug-shutdown-loses-replies.md) delivers every reply, so only commands that did not run are resent.
- A reply [precedes the client's timeout](bug-abandoned-writes.md) in overload too.
- The first attempt is cancelled when its connection closes, so it does not follow the second.

**Why the rest is impossible in RESP.** Take two histories. In one, a client's `SET k v NX` is applied, the reply is lost with the connection, and the client
resends it. In the other, that client dies, and a second one sends the same command. The servers receive the same bytes on a new connection in both, since stock clients
send no identifier of a request or of themselves. The first needs `OK`, and the second null. Remembering unanswered commands in the pool would only exchange the two errors, and
give one lock to two clients.

**Test.** The expected failure `a_write_that_is_resent_after_its_reply_was_lost_runs_once`. `docs/guide/redis.md` has the settings that turn resending off.
