# go-redis and Predis returned the value of another key after a refused `MULTI`

**Found by** a model-run test of the RESP server with go-redis 9.23.0.

**Symptom.** A `TxPipelined` with large values failed, as documented. In a quarter of the rounds, a later `GET` on the pooled
connection then returned the value of another key, without an error.

**Cause.** `MULTI` got an error. go-redis up to 9.23 then reads no further reply, and pools the connection if none has
arrived yet. Valkey accepts every `MULTI`, so that path of the client is otherwise unused.

**Fix.** `MULTI` gets `OK`, each command after it an error, and `EXEC` gets `EXECABORT`. That is how Valkey refuses a transaction. All of these errors have the code `EXECABORT`, because for `ERR` phpredis raised no exception. One other refusal shifted replies: after `CLIENT REPLY OFF` or `SKIP` a client
expects fewer replies than it got. That refusal now closes the connection.

A model-run test of stock clients then showed that Predis 1.1.10 stops reading at the first error of an atomic pipeline, and sends `DISCARD`. Of its next 100 `GET`s, 92 to 100 returned the value of another key.
A `DISCARD` of two or more commands now gets an error too, and closes the connection. All replies that Predis has left unread are then errors, and none of its later commands runs there.

| Other option | Result |
| --- | --- |
| `QUEUED` for each command, and then `EXECABORT` | phpredis 5.3.7 waits for one more reply per command. |
| The same with a close, for clients that do not name their library | It was committed and undone. redis-rb 5 resent the pipeline around the transaction and applied its writes twice, and shared connections failed unrelated commands. |
| An array of errors as the reply to `EXEC` | Not built. A caller that does not inspect it would take the transaction for applied. |

**Cost.** A client learns of the refusal at the first command of its transaction instead of at `MULTI`. After an atomic pipeline of
n commands, up to n further commands of Predis fail.

**Tests.** `test_php_clients_after_a_refused_transaction`, and the tests of transactions and of `CLIENT REPLY` in `tests/server/stock_clients.rs`.
