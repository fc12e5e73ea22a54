# Ordering and bounding RESP pipelines

## Problem

A pipeline is fast only if its commands are in flight together, but commands whose keys or ranges
overlap must take effect in order. The parcel mix has many such pairs: every scan of a depot overlaps
the pending inserts of that depot.

## Options

| Option | Verdict |
| --- | --- |
| Stop parsing at the first conflict until it clears | Not built. If two commands name the same depot with probability 0.02, about 40 commands of the mix hold one conflicting scan and insert. That would be the concurrency of a connection. |
| Compare each command with every pending one | Quadratic. It is the oracle of the scheduler's property test. |
| Interval trees for ranges and keys | Not built. Every point operation would pay for a tree update. |
| **A chain per key hash, and a list of at most 128 pending ranges** | Chosen. A command waits only for its own conflicts. Point conflicts take amortized constant time, and range conflicts at most 128 comparisons per command, most of them of one integer. |

A timeout cancels the commands that wait for it. Otherwise 1,000 pipelined writes to one key would
take 1,000 timeouts to fail while the pool is down.

Stopping reads as soon as replies are unsent would deadlock every client that writes a whole pipeline
before it reads. So a blocked connection still receives up to a bound, and only then times out.

## Measurements

The first working engine, four memory servers in the same process, 1.5 million entries, pipelines of
256 commands on 8 connections per server thread, 2.5 s runs. The 32-core machine had a load average
near 40 from other work, so these figures show proportions only. The generator did not check answers.

| Load | One thread, three runs | Server CPU per command | Share in `farleaf-resp` |
| --- | --- | --- | --- |
| `PING` | 6.8 to 9.8 million/s | 100 to 137 ns | |
| `GET` | 0.53 to 0.63 million/s | 1.5 to 1.7 µs | 21% |
| Parcel mix | 0.15 to 0.16 million/s | 6.0 to 6.3 µs | 10% |

One run with eight threads gave 4.4 million `GET`s/s, and 1.05 million operations/s of the mix.

Most samples in this crate are single loads: of an operation's slot, and of its hash table entry after
the round trip. Copying encoded replies by slice instead of by byte changed `PING` from 125 to 138 ns
to 100 to 137 ns, which is within the noise.

## What the tests missed at first

- The `redis-protocol` oracle does not check the line end after an argument, so a seeded bug there
  survived the fuzz test. The test now checks it directly.
- A comparison with Valkey 9.1 on 4,000 random commands showed that it refuses a repeated `IFEQ`, and
  redis-py showed that `AUTH default ...` must succeed on a server without a password.
- `prometheus-client` 0.26 writes `+Inf` for `f64::INFINITY` only, not for `f64::MAX`.
