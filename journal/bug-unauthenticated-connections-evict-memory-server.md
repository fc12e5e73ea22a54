# Peers without the token got a memory server evicted

**Found by** an independent, model-run test of clients and ports.

**Symptom.** Bursts of 2,000 to 16,000 TLS ClientHellos got a healthy `memory --tls` server evicted (7 of 7 runs). 16,000 incomplete hellos of 60 KB grew it by 1.3 GiB. 17,000 idle connections made `dump` fail at the limit on connections.

**Cause.** A connection that had not proven the token was a peer like any other. Its key exchange ran in the queue of an event loop, ahead of the frames of leases. It could make rustls buffer 64 KiB, and it kept one of the 16,384 connections for 10 s.

**Fix.** `server/authenticator.rs` accepts connections and runs their handshakes on threads of its own, and an event loop gets only authenticated peers. At most 4,096 connections are pending, and each may send 4 KiB. At that limit, at the limit on all connections, or without a free file descriptor, a new connection closes the oldest pending one.

| One run of 12 s, four servers with one thread each | Before | After |
| --- | --- | --- |
| Bursts of 4,000 hellos | An eviction, slowest `SET` 0.60 s | None, slowest `SET` 0.02 s |
| 16,000 incomplete hellos: peak memory (89 MiB without them) | 1,389 MiB | 105 MiB |
| 17,000 idle connections | 2 of 5 dumps failed (none of 3 in another run) | None of 5 |

## Options

- **A budget of handshake time per turn of the event loop** was not built. A small budget starves reconnections behind the long turns of a loaded server, and a large one delays frames. Separate threads leave that division to the kernel.
- **One thread for all handshakes** was not built either. The old server took 1.4 s for a reconnection burst with TLS on one thread, and 0.8 s on four. So one thread owns the pending connections, and a pool of `--threads` runs each turn's batch.
- **A turn that handles all ready connections** was the first version. It protected the frames, but each round trip of a new client waited for a whole burst. With bursts of 4,000 hellos on two of four servers, one dump finished in 12 s. With half of each small batch for the newest connections, four did (five or six without a flood of that kind). The other half is round robin, since newest-first alone lets a flood starve a client that is slightly older.
- **Sending the greetings in parallel** gained nothing measurable (medians of 162 against 187 ms without TLS, and 945 against 810 ms with it), and was dropped.
- **Closing a pending connection at each `EMFILE`** was wrong, because `accept` reports that error with an empty backlog too. The listener now reads the length of its backlog first.
- **A least age before a pending connection may be closed** was not built. Idle connections would then fill the kernel's backlog, which keeps out everyone.

## Cost

`measure_reconnection_burst` opens 3,072 connections from four threads, and waits for the answer to one call on each. These are the medians and ranges of five alternating runs, in the dev profile on nine cores that other jobs shared (load average about 100).

| TLS | Threads | Before (ms) | After (ms) |
| --- | --- | --- | --- |
| No | 1 | 388 (334 to 415) | 427 (380 to 466) |
| No | 4 | 116 (102 to 180) | 178 (163 to 208) |
| Yes | 1 | 1,389 (1,212 to 1,501) | 1,509 (1,155 to 1,599) |
| Yes | 4 | 788 (701 to 999) | 832 (773 to 1,245) |

A server also has `--threads` more threads, which sleep while no connection is pending.

## What remains

A pending client cannot be told from an attacker. A sustained flood can therefore still delay new connections in the kernel's backlog, and closes a handshake that lasts longer than 4,096 further connections take to arrive. Each failed handshake still logs one warning.

## Tests

Five tests in `farleaf-memory/tests/memory/handshakes.rs` failed before the fix. `connections_and_handshake_time_are_bounded` had asserted that an idle connection keeps a new one out. It now asserts that refusal with two authenticated connections, and the timeout as before. That left nothing to show that pending connections count toward the limit, which `connections_that_have_not_authenticated_count_toward_the_limit` does now. `a_handshake_outlasts_a_flood_of_further_connections` is an expected failure for what remains.
