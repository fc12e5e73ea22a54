# Atomic batches and counters

## Problem

A parcel service needs a second key per event, by parcel id. Ten kills of a service on 0.5.0 left 88 to 278 such keys inconsistent. A counter by `SET ... IFEQ`
reached 271 increments per second with 32 clients.

## Options for the protocol

| Option | Writes for two keys | What it needs besides conditional writes |
| --- | --- | --- |
| A record in a node of the owner's lease. Intents on the other keys, and then one write of the anchor with a permanent marker. | 3 and the record | A new kind of node, and its recovery. An abort must revoke the owner's lease and send a barrier, since the commit may still be in a mailbox. Every later write of the anchor must learn that its marker is settled, and scans read 40% more bytes. |
| The same with the list of keys in the marker, which is then removed | 4 | Revocation and barriers. A waiter can end a slow batch only by ending its whole session. |
| Locks only, with all new values in the commit record | 5 | Settling can need more room than the locks took, so a full pool could block a committed batch. |
| **The anchor is locked first, and its envelope is the commit point. Intents hold both values.** | 5 | Nothing |

The first was designed in detail and checked in an exhaustive model. The last was built, and got [its own model](direct-batches.md#why-the-anchor-needs-no-pending-envelope) later. It rests only on linearizable single-key writes, so it is independent
of how delegation works, and an abort costs the owner one retry. It leaves no trace in a settled key. It pays with two more writes. The rates of the other options were not measured.

An envelope is a value with one flag, and goes to overflow nodes as a whole. An envelope with references inside would save a copy of large values, but every commit would then
have to tell which references it keeps.

The owner evaluates the batch after it has wrapped all values. So one code path serves conditions, increments, reads and several operations on one key, and a batch cannot starve
on a key that others increment all the time. A compare-and-swap from a value that was read before would.

## Measurements

Three alternating runs on 32 cores. [Benchmarks](../docs/benchmarks.md#counters-and-batches) has the commands and the rates of the new workloads.

| Measure | Result |
| --- | --- |
| The parcel mix at saturation, before and after | 8.52M (8.42 to 8.64) and 8.72M (8.32 to 8.89) |
| Wire bytes of a batch of two 48-byte values, and of two plain updates, in the simulator | 15 KB and 4 KB |
| Nodes for 100,000 events with a second key each, by `MSETNX` and by `SET` | 2,171 and 1,838 |

**The goal of half the rate of two plain writes is missed: it is 27%.** Five writes allow 40%. An intent is almost three times as large as its value, so for two batches in three a
write must read its whole leaf. The profile of the rest is flat.

Keeping the locks of the leaves between the steps was built, and dropped. It applied to at most eight keys in leaves that nobody holds. The lock of the anchor replaced its pending envelope, which left
two lock attempts and four commits. A worker then has to write to the anchor before it removes an intent, since the owner may still have that lock.

| `paired-updates` on 3 memory servers and 3 compute servers | Single writes | Kept locks | `uniform-updates` |
| --- | --- | --- | --- |
| Verbs per operation | 28.1 | 19.8 | 5.6 |
| Wire bytes per operation | 8.5 KB | 7.0 KB | 1.4 KB |
| CPU time per operation at saturation, two runs on a busy machine | 32 and 34 µs | 35 and 34 µs | 4.9 µs, one run |

It saved no measurable CPU time for about 400 lines. One batch in seven fell back to single writes after it had locked and read its leaves, since an envelope did not fit. It also cannot help the batches of the parcel service,
whose event key is in a tail that has a holder. A [later version](direct-batches.md) without tasks and whole leaves did save CPU time.

**One counter takes 0.88M increments per second from 16 servers, where the goal is 1M.** Its holder is the limit: 98% of the increments wait for an echo, and are evaluated twice.
Summing the increments of a key in each sender would remove that limit. It was not built, because the cancellation of one increment would make the outcomes of all others in its sum unknown.
`serve` does sum those of one pipeline, which are cancelled together anyway.

## What failed

- **Trusting the intent that a reader has already seen.** The owner may correct an intent before it commits, so a reader and a helper read the key again after the anchor.
- **Resuming the blocked writes of a key in their order.** A batch ahead of a single write blocked it again, until all 95 batches of a test had run. Single writes now go first.
- **Letting new batches try a key for which others wait.** `valkey-benchmark -t mset` writes one key from 50 clients, and had a p50 of 0.5 ms and a p99 of 1.45 s. They now join the queue, which is sorted by age.
- **Marking a batch as possibly applied when its commit is queued.** A planned change holds writes back and then ends the session, so `add` gave batches unknown outcomes. The step of the commit now decides that.
- **Failing only the range delete on whose behalf a key of a batch was deleted singly.** When that one timed out, another of the same pass succeeded with the key still there, in 1 of 3,000 seeds.
  The delete now runs again for the next request that covers the key.
- **`ERR` for the first refused command of a transaction,** as in Valkey. phpredis raised its exception only at the next command, and its `DISCARD` then closed the connection.
- **Random counters that are deleted, or incremented by 0, under hundreds of concurrent requests.** Equal values defeat the pruning of the history checker, which gave up on 4 of 1,500 seeds. Busy counters now only rise.

## `WATCH`

Valkey fails an `EXEC` after a change of a watched key, even one that was undone. Keys have no versions, and a comparison of values would commit in that case. A watch as an envelope
would detect it, but would make a read a write and let the watchers of a key abort each other. So `WATCH` is refused. Clients can pipeline it, so the next `EXEC` fails too.

## Checks

The seeds catch six seeded bugs of batches, the rarest (`range-delete-envelope`) in 2 of 150, and one that repeats an increment. 19,288 random commands in pipelines and transactions had the same replies from `serve` and from Valkey 9.
