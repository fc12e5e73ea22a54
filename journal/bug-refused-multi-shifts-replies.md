# go-redis returned the value of another key after a refused `MULTI`

**Found by** a model-run test of the RESP server with go-redis 9.23.0.

**Symptom.** A `TxPipelined` with large values failed, as documented. In a quarter of the rounds, a later `GET` on the pooled
connection then returned the value of another key, without an error.

**Cause.** `MULTI` got an error. go-redis up to 9.23 then reads no further reply, and pools the connection if none has
arrived yet. Valkey accepts every `MULTI`, so that path of the client is otherwise unused.

**Fix.** `MULTI` gets `OK`, each command after it an error, and `EXEC` gets `EXECABORT`. That is how Valkey refuses a
transaction. One other refusal shifted replies: after `CLIENT REPLY OFF` or `SKIP` a client expects fewer replies than it got.
That refusal now closes the connection.

**Cost.** A client learns of the refusal at the first command of its transaction instead of at `MULTI`.

**Tests.** `a_client_that_stops_reading_at_an_error_for_multi_stays_in_step` and
`a_client_that_expects_no_reply_gets_none_for_a_later_command`.
