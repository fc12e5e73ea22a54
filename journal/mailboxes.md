# Mailboxes: one ring per pair

## Problem

Delegation needs messages between workers that have no connection to each other.

## Options

| | Shared ring, space reserved by `FAA` | Fixed request slots per sender | Ring per pair, with doorbells (chosen) |
| --- | --- | --- | --- |
| Sender | `FAA`, then `WRITE`: 2 RT | 1 RT | 1 RT |
| Receiver | 1 RT | 1 RT | Doorbells, then rings: 2 RT, pipelined |
| Bytes per poll with 200 senders | 8 and the messages | 200 slots: 12.8 KB at 64 bytes each | 1.6 KB and the messages |
| Loss | A stalled sender leaves holes and can overwrite later messages | None | None |
| Needs | Retransmission, deduplication, a record of published operations | A slot size that fits every batch | Flow control |

Those figures are derived. The first design was later built behind the same interface, as `shared-ring` in the
[experiments](ablations.md). Its receiver reads the tail word, and in the same frame what the previous poll has shown as
reserved; it skips holes and reads them again. Answers travel the same way. It has no retransmission, and one word for all
marks, so a sender that dies after its `FAA` stops the ring. Both omissions favor it.

Each cell has the mean and the p99 latency in round trips, the bytes and the frames of one insert in the simulator.

| Senders | Inserts/s | Ring per pair | The same without reading ahead | Shared ring |
| --- | --- | --- | --- | --- |
| 8 | 10,000 | 6.8, 10.2, 1,148, 2.8 | 9.1, 12.8, 907, 2.8 | 9.8, 13.4, 813, 3.3 |
| 8 | 100,000 | 8.7, 12.6, 341, 0.34 | 10.6, 14.9, 269, 0.34 | 12.4, 17.2, 246, 0.36 |
| 200 | 100,000 | 10.0, 12.2, 1,807, 1.7 | 10.6, 12.8, 1,742, 1.7 | 11.8, 15.4, 282, 1.9 |
| 200 | 500,000 | 9.5, 11.6, 556, 0.39 | 10.8, 12.7, 482, 0.39 | 10.9, 12.8, 194, 0.39 |
| 200, at 300 tails | 100,000 | 10.8, 27, 5,453, 4.1 | 10.8, 27, 5,453, 4.1 | 11.2, 26, 3,874, 5.1 |

The round trip is 0.5 ms with 8 senders, and 2 ms with 200. At one tail the shared ring costs 1.4 to 3.7 round trips more. With 200
senders it takes a third to a sixth of the bytes, which we had not expected: we had counted the holder's poll, but each sender
also reads all doorbells while it waits for its answers. The rings per pair stay, for their latency, and because they lose
nothing, which keeps the recovery argument short.

## Only the awaited doorbells

That comparison showed a waste. A worker that holds no node now reads only the doorbells of the holders whose answers it awaits.
With 200 simulated workers and 100,000 inserts/s:

| Tails | Bytes per insert, before | After |
| --- | --- | --- |
| 1 | 1,808 | 484 |
| 30 | 2,387 | 1,540 |
| 300, so that most workers hold one | | 5% fewer |

## Reading ahead

The second design saves a round trip in each direction, but fixed slots cannot carry a batch of unknown size.
We built it on top of the third: the receiver reads a slot-sized part of each busy ring in the same frame as the
doorbells, and the doorbell says how much of that is valid. The size follows the recent chunks. A larger chunk takes
the second round trip. Setting `MAX_IDLE_POLLS` to 0 gives the plain third design.

| | Doorbell, then ring | Reading ahead |
| --- | --- | --- |
| Simulator, [mean round trips and bytes per insert](rounds.md#rounds) | 7.3 and 588 | 6.5 and 700 |
| 9 compute servers at 900,000 ops/s, insert p50 | 6.9 and 7.0 ms | 5.2 ms, and one overloaded run |
| 200 machines at 2M ops/s, insert p50 and bytes per operation, one noisy run | 178 ms and 662 | 143 to 180 ms and 803 to 826 |

With 200 senders most reads find nothing. After that run, a ring is read ahead only if a quarter of the bytes is
used, instead of a twelfth.

## What a sender knows after its holder dies

At first the receiver wrote "I am about to read up to here" ahead of each ring read. With reading ahead, that mark
covers bytes that are not written yet, so writes that were sent *after* a crash had an unknown outcome. A test
forbids that.

The mark is now written after the read, in the round of the backup write, and the commit is published only when
both are stored. That costs no round trip. An unmarked operation can then be on a backup, though. The next holder
discards it there, but the loss of the primary would publish it. So its sender runs it again at once, and reports
an unknown outcome if it loses its own session first. The seeded bugs `publish-before-mark` and `trust-unmarked`
remove the two rules, and scripted tests catch both.

Review found a hole: a batch whose writes cancel out changes no byte, and was answered without waiting for the mark.

## A write that outlived its timeout

In overload, a write waited 4.99 s for admission, was delegated, and timed out 10 ms later. Its caller repeated
it and wrote the key again, and then the first attempt arrived. That is linearizable, and it gave overloaded `churn`
runs 5 to 34 stale entries. Ending the session does not help, because the ring outlives it, and a deadline in the
message would depend on clocks. Now no write leaves after its timeout, one that has left gets a second timeout, and
a holder returns what it has queued for half of one.

## Traps

- Scratch slots are reused. Every doorbell, mark and chunk is bound to its pair of leases.
- "Not in my copy of the lease table" does not mean "ended". A worker can receive a message from a
  lease that is newer than its listing of another member. The first draft would have revoked it.
