# A graceful stop applies half of a transaction

**Found by** an independent, model-run test of what Farleaf assumes about its dependencies.

**Symptom.** `serve` got `SIGTERM` between two commands of a transfer. ioredis reconnected and sent the second command without `MULTI`, so one balance was credited and the other not debited.

**Cause.** The stop closed every connection at once, also between `MULTI` and `EXEC`.

**Fix.** Such a connection closes after its `EXEC` or `DISCARD`, or after 5 s. A stop can take that much longer.

**What stays open.** After a crash, a broken connection or those 5 s, the new server receives a valid plain command on a new connection. Nothing tells it from that of another client, so no server can refuse it, and Valkey applies it too. Waiting without a limit would let one idle client block every restart. The guide asks for pipelined transactions, which these clients abort as a whole.

**Tests.** `an_open_transaction_can_finish_and_is_the_last_command_of_its_connection`, and the expected failure `a_transaction_that_continues_on_a_new_connection_applies_whole_or_not_at_all`.
