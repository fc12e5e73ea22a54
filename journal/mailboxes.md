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

These figures are derived, not measured: only the third design was built. The first has the same
total of round trips, and its losses are what made the starting design's recovery argument the one
part with no check at all. The second saves a round trip, and cannot carry a batch of unknown size.

## What a sender knows after its holder dies

The receiver writes "I am about to read up to here" ahead of each ring read, in the same frame. That
costs 16 bytes and no round trip. Once the holder is revoked, the mark is final. Operations past it
were never seen and can run anywhere, with no rollback to wait for. Unanswered operations before it
have an unknown outcome: about four round trips' worth. The seeded bug `retry-read-operations`
ignores the mark.

## Traps

- The same mark cannot also free ring space: the read that follows it may not have run yet. A second
  word, written after the read, does that.
- Scratch slots are reused. Every doorbell, mark and chunk is bound to its pair of leases.
- "Not in my copy of the lease table" does not mean "ended". A worker can receive a message from a
  lease that is newer than its listing of another member. The first draft would have revoked it.
