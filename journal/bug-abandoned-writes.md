# Abandoned writes ran late, and destroyed acknowledged ones

**Found by** model-run tests of the RESP server and of the library. The manual allowed it until the timeout.

| Trigger | What ran, seconds after the timeout | Cause |
| --- | --- | --- |
| A pause of `serve`, and a closed pipeline of 300 KB | Most of the pipeline | The end of the stream waited in the client's kernel, behind the commands. |
| A pause just after `epoll_wait` | Single `SET`s | The hangups were unknown, and each submission began a new timeout. |
| `SET`s behind a long `DELRANGE` | The last of them | Waiting commands had no deadline. |
| A closed connection or a dropped future with a range delete | The rest of the delete | Progress restarts its timeout, and nothing could cancel it. |

## Cancellation

The engine can now fail a pending request at any time, on the path of a timeout. The call has then returned, and the
[order of writes](late-writes.md) applies to it.

In the library a dropped future sets a flag, which the engine reads after it has received replies and before it uses them. A write
can follow a later one only by a lock or a tick that arrives after that one began. So the drop is in effect at once, with no wake-up and no clock.

`serve` cancels after a reset, and after an end of the stream that comes 30 ms or more behind the last data ([as measured](bug-prompt-half-close-cancelled.md)), or during a pause. An earlier end
may be that of a client that still reads. Such a client used to be refused in overload and for a second after any stall. Now its timeouts begin no later than the
last reply that its kernel has acknowledged, which a closed socket never does.

## One deadline

A command used to get one timeout for admission and another in the worker, so replies took 3 s in overload, after stock clients had resent the command. Its
timeout now begins at a lower bound of its arrival: the start of the poll before the one that reported it, or the handshake of a new connection. That holds wherever
a pause falls. A write also needs [proof that its client is connected](bug-closed-connection-multi-key-delete.md).

The first version still answered after up to 3.8 s on a starved host. The probable cause was one pass over 200 connections that each refused 4,096 expired commands, so a turn now
refuses 128. With four busy loops on its two cores, the slowest reply of two runs fell from 2.3 to 1.5 s. No test covers that bound.

| Option | Why not |
| --- | --- |
| The arrival alone, for every command | A bulk load by `redis-cli --pipe`, or a refill behind a `DELRANGE`, would fail on a healthy pool. |
| `SO_TIMESTAMP` | TCP gives merged segments the time of the last one, and the clock can step. |
| Cancel at every end of a stream | `echo SET k v \| nc -N` would never run. |

## What remains, and why

RESP carries no deadline. A command that a proxy or a network delivers late, with or without the close behind it, has the same bytes and
times at the server as a new command of a live client, which must run.
Within the timeout, a close right behind the command cannot be told from a half-close either.

## Cost

- A dropped future no longer finishes its write in the background. A half-closed client cannot run a `DELRANGE` longer than the timeout.
- A command can lose a thirty-second of its timeout, an idle thread wakes 43 times per second, and each new connection takes two more system calls.
- A poll with a cancellation visits every pending request. A cancelled delegated write makes the holder return the earlier ones of its sender.
- Each operation carries one more time in the server and one in the engine.

## Tests

`the_writes_of_dropped_futures_do_not_follow_later_writes` (library), `cancelled_writes_overwrite_no_later_write_and_fail_no_other` (simulator),
`tests/server/abandonment.rs` and `the_wait_for_admission_counts_toward_the_timeout` of the RESP server, and on processes `commands_that_have_waited_in_the_kernel_for_the_timeout_are_not_run` and
`a_write_that_waits_in_the_worker_is_cancelled_when_its_client_gives_up`. The expected failure for the rest is
`a_command_that_reaches_the_server_after_its_client_has_left_does_not_run`.
