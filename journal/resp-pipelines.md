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

## Hot keys

YCSB A completed 0.22 million ops/s on 12 servers, and an overloaded step did not finish. Its hottest key gets
6% of the updates, and the writes of one key ran one after another, each for a whole commit. That limits a
connection to about 10,000 updates per second, however idle the server is.

| Option | Verdict |
| --- | --- |
| Spread the driver's writes over more connections | Not built. A user's pipeline would stay slow. |
| Let the engine keep the order of two writes | Not built. The order would have to survive delegation, retries and the loss of a holder. |
| **Combine the waiting commands of a key into one write** | Chosen. The write returns the previous value, from which every reply follows, including those of the reads in between. |

A sequence ends where no single write has its effect, such as `SET XX` after `SET IFEQ`, or at a command that
also waits for a range. The scheduler's property test compares every reply with a sequential execution.

| 2 servers, 1 million entries, ops/s completed | Before | After |
| --- | --- | --- |
| YCSB A, 200,000 offered | 23,000 | 160,000 |
| YCSB A, 1 million offered, with the later engine | | 502,000 |
| YCSB F, 150,000 offered, the released version against the later engine | 86,000 | 151,000 |

## The parcel mix

One profile each, in ns per completed operation, on 6 cores of a busy machine and in overload.

| Change | Before | After |
| --- | --- | --- |
| Link lookups into chains only while a write is pending, and purge the table in bulk. Removal of results. | 204 | 62 |
| Prefetch the slots of 32 completions. The event loop. | 221 | 87 |
| Decode short lengths without a search, in the driver | 247 | 105 |
| Encode pages with fixed-size moves, after a prefetch | About 240 | About 180 |

The two changes of the first row and the two of the last were later [switched off alone](ablations.md), at 1.2 million ops/s on 8 servers.
None has a measurable gain there: they differed by 27 to 58 ns of 3,700, with an error of 23, and a variant that changes nothing by 42.

The code of this crate is now about 10% of a server's time, the kernel 18%, and the engine the rest.

Windows limited the rate before the CPU did. At 480,000 ops/s on two servers, scans had p99 868 ms and the
other types under 76 ms, because a connection runs 128 ranges at a time. That bound protects the server's
memory, so the driver opens more connections. The window for other commands went from 1,024 to 4,096, with a
new bound on the bytes of their values: at 10 ms per write, 1,024 allow only 100,000 writes per second.

With these changes and the engine's, 4 servers on 6 cores completed 737,000 and 821,000 ops/s in overload,
against 390,000 and 383,000 for the released version.

## The results of lookups

A connection could hold 4,096 results of 64 KiB. The size of a value is unknown until it arrives, so an estimate from recent
results is no bound, and running a dropped lookup again would have to keep its successors waiting. An unfinished lookup now counts
as the largest value against the 64 MiB of pending values, and a finished one as its own size. The price is 1,024 running lookups
per connection, so the driver opens four connections for them. [One budget per thread](resp-overload.md) later replaced this rule.

## Latency on one machine

On 32 cores, p99 was 30 ms at 1 million ops/s. `--pin` had put the 18 clients on the cores of the memory servers, where they
delayed the frames of every server, and each client woke up for every reply and every 100 µs. Each now runs on the core of its own
server. On 6 cores at 200,000 ops/s that took p99 from 12.7 to 4.7 ms, in one run each with 3 and 4 servers.

Each row is one run on 32 quiet cores with 12 memory servers, in steps of 1 s. Cells are p50 and p99 of inserts in ms.

| Servers | Clients | 1M ops/s | 3M | 5M | Completed of 7M |
| --- | --- | --- | --- | --- | --- |
| 20 | `--batch-interval 500us` | 4.0, 13 | 9.5, 20 | Overloaded | 3.6M |
| 20 | The same under `chrt --batch`, which has no wake-up preemption | 2.6, 6.1 | 5.4, 11 | 25, 47 | 3.5M |
| 20 | The same, and replies do not end the interval (kept) | 2.8, 5.8 | 5.1, 9.6 | 21, 31 | 3.6M |
| 20 | `chrt --batch` with an interval of 100 µs | 3.0, 6.9 | 5.9, 12 | 36, 58 | 3.4M |
| 24 | `--batch-interval 500us` | 8.2, 19 | 10, 21 | Overloaded | 3.4M |
| 24 | The same under `chrt --batch` | 7.7, 17 | 9.7, 17 | 18, 36 | 3.7M |
| 24 | The same, and replies do not end the interval (kept) | 5.7, 12 | 9.6, 17 | 12, 19 | 4.0M |
| 24 | The library under `chrt --batch`, for comparison | 3.9, 6.0 | 4.2, 6.6 | 4.6, 7.7 | 7.0M |

With 24 servers, memory servers share cores and a round is long at any rate. The median insert through RESP takes about as long
as the library's slowest 1%, as expected when a reply waits for those of the hundreds of earlier inserts on its connection.

Valkey ran in the same series, and was faster than with the earlier settings. Its clients were woken by replies. With the full
sleep of 500 µs, in another series, it had the same highest rate and p99 9.3 ms instead of 3.7 at 1M, so it is best with a short interval.

| Valkey | p99 at 1M, ms | At 3M | Completed of 5M |
| --- | --- | --- | --- |
| 13 shards, 6 clients, `--pin` | 2.2 | 6.1 | 3.5M |
| 16 shards, 6 clients, `chrt --batch` | 2.7 | 9.9 | 4.3M |
| 12 shards, 8 clients, `chrt --batch`, `--pin`, 500 µs | 2.3 | 13 | 3.7M |

At 5M ops/s, one profile has 450 ns per operation in this crate, 2,750 in the engine and the libraries, 710 in the server's kernel
time, 880 in the client and 850 in the memory servers. Its largest functions here are the event loop with 117 ns, the encoding of pages with 110,
parsing with 73 and the scheduler with 64. So no change in this crate can gain more than a tenth. Prefetching the next page during the
encoding of one gave 114, 98 and 97 ns against 99, 118 and 114, and was dropped.

## Overload

Servers that hold 5M ops/s complete only 3.4M to 4.0M when 7M are offered, whereas the library kept up with 9M on that machine.
The cause is not known. We guessed that 4,096 writes per connection leave too few per commit, or that
[deferred commits](overload.md) fill that window. These runs had 24 servers and a busy host, and confirm neither guess, so nothing was changed.

| Variant | Completed of 8M ops/s |
| --- | --- |
| One connection for writes | 2.3M, 3.5M, 3.4M |
| Up to eight | 3.2M, 3.0M, 3.2M |
| One, and commits are never deferred | 3.7M, 1.9M |
| Up to eight, and commits are never deferred | 4.1M, in the quietest run |
| One, and `--max-outstanding 4096` instead of 32,768 | 4.4M, 4.6M |

## The CPU time of the interface

On a busy host, the parcel mix cost 300 to 420 ns per operation in this crate and about 170 in the driver. In overload, a profile beside that of the library
also showed 630 ns more in the kernel, and 570 more in the engine. The engine's extra time is spread over all its functions, as expected of smaller batches.

| Change | Before | After | Verdict |
| --- | --- | --- | --- |
| Resize once per page, and copy strings of 4 to 32 bytes with two moves. ns per operation in the encoder. | 63, 63, 100, 113 | 44, 70, 84, 78 | Kept |
| Match headers of one or two digits without a loop. ns in the parser and its caller. | 71, 79 | 74, 90 | Dropped |
| Receive up to 256 KiB per turn instead of 16 KiB. ns in the whole server, in overload. | 3,685, 3,370, 3,378 | 3,750, 2,756, 3,205 | Kept |
| The driver uses the window of 4,096 lookups per connection. The same unit. | 3,750, 2,756, 3,205 | 3,317, 3,046, 3,103 | Kept, with no measurable gain |

In those runs RESP completed 57 to 71% of the library's rate. A reply already covers about 50 operations per system call, so delaying replies was not tried.

## What the tests missed at first

- The `redis-protocol` oracle does not check the line end after an argument, so a seeded bug there
  survived the fuzz test. The test now checks it directly.
- A comparison with Valkey 9.1 on 4,000 random commands showed that it refuses a repeated `IFEQ`, and
  redis-py showed that `AUTH default ...` must succeed on a server without a password.
- `prometheus-client` 0.26 writes `+Inf` for `f64::INFINITY` only, not for `f64::MAX`.

## Unpipelined clients

With `valkey-benchmark -c 50` and one server thread, `GET` costs 14.5 µs of CPU time against Valkey's 10.3. Both spend about 7.5 µs in the kernel for the client's socket. Farleaf adds 1.5 µs there for about a
quarter of a frame per command, and 3 µs in user space, mostly in the engine, whose lookups of decimal keys left the short path. One thread can therefore reach
about 70% of Valkey's rate, and 90% needs cheaper lookups or a second thread. These are three runs each, with four memory servers on one core, on a host with a load average near 70:

| Variant | `GET`s per second, thousands | Verdict |
| --- | --- | --- |
| Valkey without a replica | 65, 70, 73 | |
| Unchanged | 35, 37, 42, and later 45, 46, 47 | |
| Poll after every 8 connections, so that frames overlap with replies | 24, 30, 33 | Worse, with 3 µs more in the kernel |
| Serve the connections with new input before those with replies | 46, 46, 46, in the later series | No gain |
| No pace | 39, 40, 43 | No gain |
| A pace of 6 µs per operation instead of 2.5 | 44, 48, 49, and later 49, 49, 51 | Not kept: it was not tested on other workloads |
| A pace of 10 µs | 33, 43, 46, in the later series | No gain |

We had guessed that the requests move in one convoy, and that shorter turns would overlap its stages. Fewer and larger frames helped instead.

In the parcel mix this crate has 18% of a server thread's samples, and its largest function 4%. A yield to a client on the same core every 100 µs could not be told from the noise on that host.
