# Open: writes behind a backlog of their own connection run after their timeout

**Found by** an independent, model-run test of stock clients.

**Effect.** One connection with the settings of the guide sent 100 `ONCE id INCR counter` and 100 `SET`s of other keys per second, at 1 ms of latency and without a fault. After 5 s every call timed out in the client, and about 700 of those `SET`s replaced later writes.

**Cause.** The batches of one connection that share a key run one at a time, which was 73 per second. 128 pending ones block all later input. Each completion restarted the timer of that input, so that [a long pipeline does not time out](bug-long-pipeline-times-out.md). Replies kept arriving, so no client closed its connection.

**Options.** The server sees the same bytes from an import, which must succeed however long it takes, and from many callers, who each have a timeout.

| Option | Result |
| --- | --- |
| Waiting input counts from the time at which the server last had none, whatever completes | Built. It fixed this bug and the [late TLS alert](bug-tls-close-notify-behind-pipeline.md). But an import of 1 million `SET`s ended after 56,312, and a long `DEL` with a pipeline behind it failed. |
| Batches that share a key run together | Not built. It would only raise the rate at which the backlog begins. |
| Input counts from its arrival once a client adds to a backlog although its socket has room | Built in `acfc08e1`, and undone |

**The attempt.** While a connection has a backlog, the server samples its input 32 times per timeout. A pipeline arrives at once or fills the socket. If input grows between two samples that both have less than 16 KiB waiting, the client sends its commands one after another. Until that backlog ends, each command counts from the sample that first saw it.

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

**Why we undid it.** An independent, model-run test found three faults in it, none of which needed a failure:

- An import from a source of 50 to 200 KB per second looked like separate callers, and 26 to 35% of its commands failed. None did on `55b4b4f5`.
- So did one pipeline of redis-py on a link of 2 Mbit/s. The server closed its connection, and the client resent it with its default settings. Of 8,000 counters, 1,252 were incremented twice and 6,420 not at all. That is a wrong answer in plainer use than the bug needs.
- One `DELRANGE` of an empty range per second restarted the samples, and 627 writes ran late again.

**What stays open.** The bug is the known issue D15. The bytes of a backlog do not tell whether their callers still wait, so any rule of the server fails either imports or callers. The guide says to limit the pending commands of a shared connection.

**Test.** `a_write_that_waits_behind_a_backlog_of_its_connection_fails_at_its_timeout` is expected to fail.
