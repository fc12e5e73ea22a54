# go-redis and Predis returned the value of another key after a refused `MULTI`

**Found by** a model-run test of the RESP server with go-redis 9.23.0.

**Symptom.** A `TxPipelined` with large values failed, as documented. In a quarter of the rounds, a later `GET` on the pooled
connection then returned the value of another key, without an error.

**Cause.** `MULTI` got an error. go-redis up to 9.23 then reads no further reply, and pools the connection if none has
arrived yet. Valkey accepts every `MULTI`, so that path of the client is otherwise unused.

**First fix.** `MULTI` got `OK`, each command after it an error, and `EXEC` got `EXECABORT`. A model-run test of stock clients then showed that Predis 1.1.10 stops reading at the
first error of an atomic pipeline: 92 to 100 of its next 100 `GET`s returned the value of another key.

**Fix.** Each command gets `QUEUED`, and only `EXEC` fails. phpredis 5.3.7 then waits for one reply per queued command, so the connection is closed unless its client has sent `HELLO` or the name of its library,
which phpredis does not. An array of errors as the reply to `EXEC` would need no close, but a caller that does not inspect it would take the transaction for applied.

One other refusal shifted replies: after `CLIENT REPLY OFF` or `SKIP` a client expects fewer replies than it got. That refusal closes the connection too.

**Cost.** A client learns of the refusal at `EXEC`. An unnamed one must reconnect. Within `pipeline()`, phpredis reports the refusal only as an empty list of results, and Predis 1.1 raises a `TypeError` for an atomic pipeline.

**Tests.** `test_php_clients_after_a_refused_transaction`, `a_client_that_stops_reading_at_the_first_error_of_a_transaction_stays_in_step`, `a_client_that_may_be_phpredis_gets_no_reply_after_a_refused_transaction` and
`a_client_that_expects_no_reply_gets_none_for_a_later_command`.
