# The memory server's data path

## Problem

The server executes frames of 30 to 200 small verbs at random addresses, so each verb is a DRAM miss
and a TLB miss. It must also make `Revoke` a barrier, order the verbs of a connection as other
threads see them, and inject 5 µs of latency, without slowing that path.

## Measurements

One thread, a 2 GiB region, random addresses, 20,000 frames per run, validation and execution only.
Three alternating runs on a 32-core AMD EPYC virtual machine that was running other builds. Each row
changes one thing. Nanoseconds per verb:

| Variant | 128 `READ`s of 256 B | 32 `READ`s of 4 KiB | 128 `WRITE`s of 256 B |
| --- | --- | --- | --- |
| As committed | 36, 51, 63 | 576, 698, 732 | 62, 64, 69 |
| No prefetch | 183, 255, 256 | 904, 981, 1112 | 127, 137, 149 |
| No huge pages | 95, 107, 114 | 817, 830, 831 | 107, 112, 117 |
| Prefetch to L2 instead of L1 | 59, 70, 74 | 624, 715, 817 | 37, 51, 52 |
| No fence after `WRITE` (wrong) | 64, 64, 72 | 534, 705, 724 | 34, 62, 68 |

The last row runs the same `READ` code as the first, so their difference is the noise.

Over loopback TCP with the 5 µs latency, one server thread, three runs:

| Load | Frames/s | Server CPU per frame |
| --- | --- | --- |
| 16 connections, 128 `READ`s of 256 B | 31,000 to 47,000 | 21 to 32 µs |
| 16 connections, 1 `READ` | 72,000 to 84,000 | 12 to 14 µs |
| 1 connection, 1 `READ`, asleep between frames | 8,700 to 10,900 | 42 to 48 µs |
| Idle | 0 | 0.15% of a core |

## Decisions

- **Prefetch during validation.** The pass that checks bounds also prefetches, so the misses of a
  frame overlap each other and the injected latency. This gains a factor of 4 on small reads, and
  huge pages a factor of 2. Prefetching to L2 was no better for reads.
- **Relaxed atomic words, not `memcpy`.** Concurrent `memcpy` is a data race, and need not keep 8-byte
  words whole.
- **A full fence after each `WRITE`.** Without it, a store buffer lets a `READ` overtake an earlier
  `WRITE` of its connection. `a_read_never_overtakes_an_earlier_write` failed at once with the fence
  removed, and its cost is within the noise.
- **One mutex per lease is the barrier.** The connection holds it for a frame, and only a call that
  ends the lease contends for it. A reader-writer lock for the whole server would share a cache line
  between all threads.
- **A frame that a revocation cuts gets no reply.** Clients read a rejection as "no verb ran", so the
  stepwise executor closes the connection instead.
- **Forced torn reads use the simulator's stepwise executor.** Pausing inside a store loop would tear
  only between threads, and would block other connections. Steps tear on one thread too.
- **Short delays poll, long ones use a timerfd.** `epoll_wait` has millisecond timeouts, and a thread
  that sleeps between frames used about 30 µs more CPU per frame in the table above.

## Copies under load

In the parcel mix, prefetching and executing verbs take a fifth of a saturated server, and the kernel three quarters. These variants
[alternated within each run](read-path.md#cache-misses-of-stores). None was kept.

| Variant | Change of the time in verbs, % |
| --- | --- |
| Prefetch 4 KiB of a verb instead of 1 KiB | 0, 1, -1 |
| Prefetch 256 bytes | 7, 11, 11 |
| First prefetch one line of every verb, for its page walk | 4, 1, 3 |
| Load eight words, then store them | 1, 0, 0 |
| Prefetch the reply buffer | -1, -1, -2 |
| `memcpy`, which is a data race | -9, -8, -5 |

## Polling

Sequential lookups on an idle pool took 3.7 times a bare `READ`. They reach each of 12 servers about every 500 µs, so each woke
a primary and a backup, while repeated `READ`s kept one server polling. Three things changed:

- A server polls for 1 ms after a verb on the data region. Heartbeats and mailbox polls do not count, so idle clients cost no more.
- On a busy host the servers still slept. We guessed that an idle period had suspended polling for 1,024 waits, so a sleep that a poll would
  have covered now ends that suspension.
- Beside a program that never yields, each yield loses a time slice, and the successes in between kept polling on. Such a yield
  now suspends polling for four times as many waits, and a success takes back only one.

`farleaf bench idle --memory-servers 12 --entries 1M` on a quiet 32-core machine, before and after all three, in µs:

| | Before | After |
| --- | --- | --- |
| Lookup p50 | 77.8, 91.1, 79.9 | 37.4, 30.0, 30.5 |
| Lookup p99 | 158, 164, 133 | 127, 93, 102 |
| Bare `READ` p50 | 21.8, 21.8, 21.5 | 17.7, 21.2, 21.5 |

A temporary build then switched off each change alone, on a busier host. Lookup p50 in µs:

| Change | Without | With |
| --- | --- | --- |
| Poll for 1 ms | 109, 85, 70 | 66, 39, 32 |
| Resume after a short sleep | 42, 37, 32 | 66, 39, 32: no gain was shown |
| Suspend after a long yield, on 4 cores that each run a busy loop | 160, 92, 114, with an approximation of the old rule | 98, 63, 67 |

Beside the busy loops, p99 is still 3 to 4 ms. In the parcel mix on 32 cores, the effect of the longer polls was within the noise.
An idle server still uses at most 0.3% of a core. The price is a busy core from a few thousand frames per second.

## Threads, and the cost of polling

On virtual machines with 8 cores, the default of 8 polling threads lost up to 3.4 cores to steal time. A pool of 64 compute and 8 memory machines then
completed 1.5 of 5 million ops/s, and all of them with 2 threads. On one machine, half of a server's CPU time was polling.

| Option for the number of threads | Verdict |
| --- | --- |
| A default of 2 | Not built. It caps a large server, and still polls twice on a small one. |
| Keep 8 threads, of which one at a time may poll | Not built. The other seven would sleep and wake for nearly every frame, which triples its CPU time. |
| One `epoll` set for all threads | Not built. Every connection would need a lock, and its buffers would change cores. |
| **Move the connections to as many threads as the load needs** | Chosen. A thread measures the time in which it does not wait, so polling is no load, and steal time is. |

Connection `i` belongs to thread `i` modulo the count. Two busy connections can then share a thread, so the count grows with the highest load of a thread, and
shrinks only with the sum. This has not been measured on many machines yet.

At first a thread that waited for a core counted as loaded, so a server that was short of CPU time added threads, which made it slower. Three overloaded servers that were
moved to one busy core after their start, with `--force-torn-reads`, completed 20,000 and 28,000 ops/s in two steps, and had timeouts in 4 of 4 runs. With `--threads 1` they completed 32,000 and 36,000, and had no
timeout in 3 runs. `--threads 3` had timeouts too, also before this change, so moving the connections is not the cause. No answer was wrong.
The load is now at most the processor time of the thread. Where the kernel accounts for steal time, that no longer counts either. Three overloaded servers that were moved to one core then kept one thread each, where they had used up to three.

The poll of 1 ms was meant for sequential requests, but batches started it too. Now only a frame with up to four data verbs does. These are three
alternating runs of the parcel mix at 400,000 ops/s for 1.5 s, with 2 workers, and 4 servers on 2 cores. Compilers competed for all cores.

| Poll after a batch | CPU time of the servers, s | Insert p50, ms | Insert p99, ms |
| --- | --- | --- | --- |
| 1 ms, as before | 3.0, 3.0, 3.0 | 1.4, 1.7, 1.3 | 3.7, 10.9, 6.3 |
| **100 µs** | 0.8, 1.0, 1.1 | 2.5, 2.4, 1.9 | 11.3, 9.7, 10.5 |
| 30 µs | 0.9, 1.1, 0.8 | 2.1, 1.8, 2.6 | 7.8, 9.6, 9.3 |
| None | 0.8, 0.8, 1.3 | 2.5, 2.3, 1.1 | 12.7, 9.9, 6.3 |

So the long poll took two thirds of the CPU time, and saved up to 1 ms of latency on a crowded machine, where a server that sleeps loses its core. We kept 100 µs, which
[helped on 32 cores](rounds.md#busy-polling). A lookup on an idle pool took 22, 27 and 24 µs, against 27, 24 and 29 before.

A server that always had a due frame never yielded. These runs had `churn` at 100,000 ops/s, and 12 servers on one core beside compilers:

| Yield while busy | Highest p99, ms |
| --- | --- |
| Never, as before | 25, 29, 24 |
| Every 100 µs, suspended after a yield of 1 ms | 29, 29, 26: no gain, since 11 neighbors take that long and suspend it |
| Every 100 µs, always | 20, 23, 18 |
| Every 30 µs, always | 19, 17, 15 |

We kept the suspension, with an interval of 50 µs. Beside a thread that never yields, each yield can cost a time slice, and a saturated server would get a few percent of the core.

The connections that wait for the redo log were visited in every turn. They are now visited once per confirmation. That was not timed alone.
