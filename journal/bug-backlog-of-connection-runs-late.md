# Writes behind a backlog of their own connection ran after their timeout

**Found by** an independent, model-run test of stock clients.

**Effect.** One connection with the settings of the guide sent 100 `ONCE id INCR counter` and 100 `SET`s of other keys per second, at 1 ms of latency and without a fault. After 5 s every call timed out in the client, and about 700 of those `SET`s replaced later writes.

**Cause.** The batches of one connection that share a key run one at a time, which was 73 per second. 128 pending ones block all later input. Each completion restarted the timer of that input, so that [a long pipeline does not time out](bug-long-pipeline-times-out.md). Replies kept arriving, so no client closed its connection.

**Options.** The server sees the same bytes from an import, which must succeed however long it takes, and from many callers, who each have a timeout.

| Option | Result |
| --- | --- |
| Waiting input counts from the time at which the server last had none, whatever completes | Built. It fixed this bug and the [late TLS alert](bug-tls-close-notify-behind-pipeline.md). But an import of 1 million `SET`s ended after 56,312, and a long `DEL` with a pipeline behind it failed. |
| Batches that share a key run together | Not built. It would only raise the rate at which the backlog begins. |
| **Input counts from its arrival once a client adds to a backlog although its socket has room** | Chosen |

**Fix.** While a connection has a backlog, the server samples its input 32 times per timeout. A pipeline arrives at once or fills the socket. If input grows between two samples that both have less than 16 KiB waiting, the client sends its commands one after another. Until that backlog ends, each command counts from the sample that first saw it.

| Client, latency and calls per second | Late writes in 20 s, before | After |
| --- | --- | --- |
| ioredis, 1 ms, 200 | 674 | 0 |
| valkey-glide, 1 ms, 200 | 691 in the original test | 0 |
| ioredis, 10 ms, 200 | | 0 |
| ioredis, 100 µs, 2,000 | 4,773 | 0 |
| ioredis, 1 ms, 2,000, values of 10 bytes | | 0 in two runs |
| The same with values of 100 and 1,000 bytes | 855 | 579 to 1,184 |
| ioredis, 1 ms, 200, values of 10 KB | | 648 |

Imports of 500,000 `SET`s, of 50,000 `MSET`s, and of 8,000 `MSET`s that share a key, from a Python generator through `redis-cli --pipe`, had no error in three runs each.

**Cost.** An import whose source is faster than the pool and below about 300 KB per second looks like separate callers. It now gets errors, and can be closed, once it is a timeout behind. In an independent, model-run test, 26 to 35% of the commands of such imports failed, and none on `55b4b4f5`. They were batches on one key at 1 ms of latency, or `MSET`s at 10 ms. We kept the rule, although it rests on a threshold: the import gets errors for commands that were not applied, while the old bug silently replaced acknowledged writes.

**What stays open.** A backlog that grows by more than about 300 KB per second from its start looks like an import, and its writes still run late. A higher threshold would fail more imports. Commands on one key also wait for each other within the window, each with a timeout of its own. The guide says to limit the pending commands of a shared connection.

**Tests.** `writes_that_keep_arriving_behind_a_backlog_fail_at_their_timeout`, `only_input_that_has_grown_while_the_socket_had_room_counts_from_its_arrival`, and the expected failure `a_write_at_the_end_of_a_burst_fails_at_its_timeout`.
