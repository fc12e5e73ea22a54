# Commands without an operation and TLS handshakes stalled the worker

**Found by** an independent, model-run test of RESP clients.

**Effect.** 300 unauthenticated connections with pipelines of `AUTH` failed most writes of other users, and made the server drop log lines. 20 connections with `COMMAND LIST FILTERBY PATTERN`, 100 with `INFO`, or a burst of 500 TLS handshakes with an RSA-4096 key delayed replies by 2 to 4 s, and the worker lost its lease.

**Cause.** The event loop gave every ready connection a turn before it polled the worker again, and a turn ran up to 4,096 commands. The limits on operations pace all other commands, but nothing paced these.

**Fix.**

- A turn ends when its commands without an operation have taken 100 µs. Only those commands read the clock.
- Connections wait in three queues. The normal one gets up to 10 ms between two polls, and so do the connections that wait for admission.
- Connections whose last turn has ended at that limit, and those before their handshake or login, have a queue each. It gets one turn per poll, and further ones for an eighth of the time of all other work. With one queue, a user would wait 100 µs for each of 10,000 such connections, twice per command. With a fixed time, a busy thread would complete only a few dozen handshakes per second.
- One command has a bound too. `INFO` and `CONFIG GET` take at most 1,024 arguments, and a range in a pattern is parsed in constant time.
- Failed logins and closed unauthenticated connections each get 10 log lines per second, and one line with the number of the others.

A turn can now follow its event by several polls. The timeout of its commands and the proof that its client is connected therefore count from the poll of the first event that has waited. Otherwise a pause between the event and the turn would have made abandoned writes count as new.

| Load | Slowest `SET` of another user, s |
| --- | --- |
| 300 connections with `AUTH` | 0.02 |
| 20 with `COMMAND LIST FILTERBY PATTERN` | 0.02 |
| 100 with `INFO` | 0.03 |
| 300 and 3,000 with `PING` | 0.09 and 0.39 |
| 500 handshakes with RSA-4096, and bursts of 3,000 with RSA-2048 | 0.06 and 0.01 |

Each figure is from one run without a failed command, on a busy host, in a build with `opt-level` 2.

**Cost.** The table has the CPU time of one thread of `serve` per command, in four alternating runs of `redis-benchmark -c 50` on a busy host, with `opt-level` 2. Only `PING`, which reads the clock twice, differs by more than the noise.

| Command | Before, ns | After, ns |
| --- | --- | --- |
| `SET`, in pipelines of 64 | 4,016 to 5,199 | 3,908 to 4,602 |
| `GET`, in pipelines of 64 | 1,398 to 1,466 | 1,321 to 1,453 |
| `GET`, without a pipeline | 8,403 to 9,532 | 8,592 to 10,341 |
| `PING`, in pipelines of 64 | 221 to 253 | 318 to 351 |

**Repeated options.** A later independent, model-run test sent `SCAN` with 3,900 `MATCH` options from 25 connections, which failed the writes of other users and delayed replies by up to 2.4 s. Each pattern was compiled, and a command with an operation counts toward no time limit. `HELLO` with 400,000 `SETNAME` options did the same within one command. Only the last pattern is compiled now, and a command with options has at most 1,024 arguments. With that load of `SCAN`s no command fails, and the slowest takes 0.6 s. Requests of 4 MB still hold memory, so [medium commands](bug-waiting-requests-exhaust-budget.md#open-medium-commands-beside-many-large-ones) can fail beside 20 such `HELLO`s. `info_and_config_get_refuse_more_arguments_than_their_limit` tests the limit.

**What remains.** A login waits for one turn of each unauthenticated connection before it, so a flood of handshakes delays new connections.

**Tests.** `a_pipeline_without_operations_yields_to_another_connection`, `the_worker_runs_between_the_turns_of_many_connections`, `a_user_does_not_wait_for_the_turns_of_unauthenticated_connections`, `a_flood_of_failed_logins_is_counted_in_a_few_log_lines` and `a_turn_counts_its_input_as_old_as_the_first_event_that_has_waited_for_it`.
