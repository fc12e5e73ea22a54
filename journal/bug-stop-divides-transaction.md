# A graceful stop applies half of a transaction

**Found by** an independent, model-run test of what Farleaf assumes about its dependencies.

**Symptom.** `serve` got `SIGTERM` between two commands of a transfer. ioredis reconnected and sent the second command without `MULTI`, so one balance was credited and the other not debited.

**Cause.** The stop closed every connection at once, also between `MULTI` and `EXEC`.

**Fix.** Such a connection closes after its `EXEC` or `DISCARD`, or after 5 s. A stop can take that much longer.

**What stays open.** After a crash, a broken connection or those 5 s, the new server receives a valid plain command on a new connection. Nothing tells it from that of another client, so no server can refuse it, and Valkey applies it too. Waiting without a limit would let one idle client block every restart. The guide asks for pipelined transactions, which these clients abort as a whole.

**A second attempt** looked for a way to end the connection after which the client gives up its transaction. A mock server ended it for ioredis 6.2.0 with a close, a reset, an unsolicited `EXECABORT` or `READONLY`, a push message, and a protocol error. Each time the client reconnected, sent the same handshake as on its first connection, and then the plain `INCRBY`.

**No server can fix it.** Take two histories. In one, the client continues its transaction on the new connection. In the other, it has given that up, or is another client of the same host, and sends the same `INCRBY` as a command of its own. The server receives the same bytes at the same times, and must reply before it can see an `EXEC`. So it applies the command in both or refuses it in both. What remains are refusals of correct clients, and none was built:

| Option | Why not |
| --- | --- |
| Record the broken transaction in the pool, and refuse writes on new connections from that address | The client can continue after any delay, so every client of that host or proxy would be refused without end. |
| Refuse a `MULTI` that arrives without its `EXEC` | `redis-cli`, Predis and phpredis send transactions that way. |
| Do so only for libraries that name themselves ioredis or Lettuce | It ends all transactions of Lettuce, also without `autoReconnect`, and misses the versions that send no name. |

**Tests.** `an_open_transaction_can_finish_and_is_the_last_command_of_its_connection`, and the expected failure `a_transaction_that_continues_on_a_new_connection_applies_whole_or_not_at_all`.
