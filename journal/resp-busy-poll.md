# A RESP thread polls for the next command

## Problem

With 50 clients of `valkey-benchmark` and no pipelines, `serve` completed 80% of Valkey's `GET`s with its default of 8 threads, and 97% with one. The one thread of the client is the limit. With 8 server threads, most of its
sends find the receiver asleep, and the sender pays for the interrupt, which is expensive in a virtual machine.

## Options

Three runs of 50,000 commands each on 32 idle cores, with 3 memory servers. The CPU time is that of `serve` or of Valkey.

| Variant | `GET`s per second, thousands | CPU time per `GET`, µs | Verdict |
| --- | --- | --- | --- |
| Valkey without a replica | 81, 68, 65 | 11 | |
| 8 threads, unchanged | 57, 56, 45 | 48 | |
| 1 thread | 69, 65, 72 | 14 | |
| 2 threads | 77, 72, 77 | 25 | The best, but `SET` falls from 58 to 48, and pipelines need more threads. |
| 8 threads that poll for 300 µs after a command | 64, 57, 55 | 80 | Too short: the client serves its connections in turn. |
| The same for 1 ms | 70, 72, 74 | 105 | 1,000 commands per second would keep a core busy. |
| For 1 ms, sleep 30 µs at a time on a timer and not on the sockets | 72, 65, 76 | 56 | Rejected by calculation: with the timer slack it doubles the latency of a client that is not the limit. |
| Move connections to as few threads as the load needs | | | Not built. Only an idle connection could move, since its operations belong to a worker, and a steady pipeline is never idle. |
| **Each arrival of reads allows 150 µs of polling, up to 1 ms** | 64, 58, 62 | 125 | Chosen. On that other host Valkey had 62, 70 and 65, and 8 threads without the poll 48, 53 and 58. |

A poll that ends without a command suspends polling for twice as many waits, as in the memory server. So a thread with rare commands sleeps as before.
With a poll after writes too, `SET` had 47 to 56 against 62 and 65 without, so a write allows none.

In three later alternating pairs of `scripts/compare-valkey` on a busy host, `GET` rose from 47, 49 and 43 to 59, 56 and 68, where Valkey had 66, 69 and 67. Pipelines of 16 rose from 602, 611 and 557 to 751, 721 and 751.
That build also purged less memory, and had the [common pace](resp-tail.md#a-common-pace-reverted).

**Cost.** Under this load the 8 threads use 8 cores instead of 3. They yield to any other runnable thread.
