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

These figures are derived. The first design has the same total of round trips as the third, and its losses are
what made the starting design's recovery argument the one part with no check at all, so it was not built.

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
