# Writes that had waited in a connected client ran after a pause of `serve`

**Found by** an independent, model-run test of stock clients.

**How it showed.** `serve` was paused for 6 to 11 s under 1,000 `SET`s per second of ioredis, with the settings of the guide. All calls timed out, and another client then wrote the keys. After the resume, 701 of 1,000, 2,702 of 3,000 and 5,716 of 6,000 keys were reverted. A pipeline of `redis.asyncio` reverted about 29,000 of 40,000, because its `close()` first sends the rest of its buffer. The new test showed it with valkey-glide too.

**Cause.** Only the input in the server's kernel expired, which is about 95 KB. The rest waited in the client, because that buffer was full, and then counted as new.

**Fix.** If input has waited for the timeout, and the kernel's buffer may be full or has just been, all further input of that connection fails. The connection closes when the server has answered all that has arrived, and the input has paused or one more timeout has passed. It does not close inside a transaction. If the buffer had room, the server has delayed no other input, and the connection continues as before.

| Option | Why not |
| --- | --- |
| Fail commands until the input pauses, and stay open | A client that is descheduled while it empties its own buffer pauses too. |
| Close right behind the expired input | The other commands get no reply, so a client that resends repeats its whole pipeline. |
| Only `socketTimeout` in the guide | It helps no other client, and `redis.asyncio` closes already. |

**Results.** No key was reverted in the three runs with ioredis, nor in two with `redis.asyncio`.

**The same in a stall of the pool.** We had suspected that, and wrongly dismissed it after runs with 20,000 and 60,000 small `SET`s. A later independent, model-run test showed it with 4,000 `SET`s of 60 KB and a fault of 3.2 s. Input expires in three ways: by its own timer, when an operation of its connection times out, and when another one in its lane does. Only the first applied the rule, and which came first was a race. The others failed one window and one socket buffer per timeout, and their replies kept `socketTimeout` of ioredis from closing the connection. All three now call one function. With the links of `serve` cut twice and the pool paused once, 2,246, 2,534 and 1,858 keys were reverted before, and none after.

**The same behind a long count.** The same test ran a count of 6 s on a connection with 5,000 `SET`s per second. Its full socket raised no event, so nothing checked its timer until the count ended and restarted it. The maintenance now checks every connection with waiting input, also while its operations run. 9,030 of 60,000 writes ran late before, and none after (`a_write_that_waits_behind_a_long_count_fails_at_its_timeout`). A count that waits for earlier counts is exempt, since 128 of them end together (`a_pipeline_of_counts_may_take_longer_than_the_timeout`).

**Cost.** A connection with 16 KiB or more of input that times out before it starts is closed, also in an overload or in a failover that outlasts the timeout. Its commands fail until then, for at most one timeout, even if they are new.

**Limits.** The server still cannot see the age of a command that a network has delayed, or that waits in a client which offers more than the pool can run. A bulk load looks the same.

**A later correction.** The close could precede the reply to a large request that was being dropped as it arrived, since the input is empty between its parts. It now waits for the end of that request. The two tests of slow senders in `memory.rs` showed it. They also repeated their `ECHO` of 2 MiB on the same connection after its `TRYAGAIN`, which the new rule closes, and together failed 33 of 96 runs on a busy host. They still require that reply, and now repeat the command on a new connection.

An independent review noted that those two tests no longer require that the connection stays open. With that form restored, one of them failed at once. The assertion contradicts this fix: a client's next command looks the same whether it answers the failure or has waited behind the large request. Two ways to keep the connection were considered and not built. To delay the failure until the input has paused trusts the scheduler of the client. To close only at the next write is safe, but gives pooled clients a further failed write where they now reconnect unnoticed. The earlier assertion is therefore the expected failure `a_connection_outlasts_the_timeout_of_its_only_request`. `a_dropped_request_gets_its_reply_although_its_input_pauses` fails without the correction.

**The close caused resends.** An independent, model-run test of these fixes paused the pool for 2 s during one pipeline of redis-py with its default settings. About 1,100 of its 10,000 `INCR`s ran twice in 3 of 3 runs, and in none on `55b4b4f5`. The server closed at the first moment without input, while the client was still sending, and the client repeated the whole pipeline. The close now waits until the input has paused for a quarter of the timeout, or until one timeout has passed and no input waits (`a_refused_connection_gets_the_replies_of_its_pipeline_and_closes_without_a_pause`). A shared connection with steady traffic therefore fails its commands for that whole timeout. A second such test showed that this timeout had passed already if a long count delayed the refusals, so it now begins when no operation of the connection runs (`a_pipeline_that_is_refused_behind_a_long_count_gets_all_of_its_replies`).

**That stays open for a pipeline whose rest takes longer than the timeout to send.** At 100 Mbit/s, about 1,040 of those `INCR`s still ran twice in 3 of 3 runs, and none on `55b4b4f5`. It is part of the known issue D1, and needs a client that resends. We tried to delay the close while the client's receive buffer is full, which changed nothing. Without any deadline, a shared connection would be refused forever. Resuming it instead would run the writes that still wait in the client, also with the settings of the guide.

**Pages behind counts.** The same test showed that a pipeline of counts and `RANGE`s failed if its 129th command was a `RANGE`. We first exempted every read of a range, and 1,332 `SET`s of a connection with some `RANGE`s then ran late again. A page is now exempt only if its connection has started no write since it was idle (`a_page_may_wait_for_such_counts`, `a_write_that_waits_behind_pages_and_a_long_count_fails_at_its_timeout`). A write that waits behind an exempt read and a long count can still run late, as that test showed in 3 of 4 runs (known issue D15).

A pipeline with thousands of commands behind a count that outlasts the timeout now has most of them refused. On `55b4b4f5` they all ran.

**Tests.** `commands_that_have_waited_in_a_connected_client_during_a_pause_are_not_run`, the same with `during_a_stall_of_the_pool`, and `test_writes_that_time_out_in_a_pause_of_the_server_do_not_run_later` for four stock clients, and for ioredis also without `socketTimeout`.
