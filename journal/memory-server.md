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
