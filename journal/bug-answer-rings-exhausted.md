# Bug: a holder ran out of answer rings

**Found by** a model-run test of the operator's tools. When compute servers started one by one, those from about the 78th worker on could
not insert at a hot tail. Parallel `put` commands stalled for 2 s and failed with an unknown outcome.

## Cause

A ring got its size from the number of leases at its first use, or an eighth of the free pages, and kept it until its peer was released. In a growing
fleet the free pages fell geometrically to none. The holder still consumed the requests of further senders, and could never answer them. The rings of requests had the same fault.

## Fix

- A ring can move. Its writer stops until the reader has consumed it, and then names a new one in the doorbell. Chunks are bound to their ring.
- When less than a quarter of the pages is free, the rings above their share shrink. One that has been full grows if four times its size is available.
- Rings of several pages leave an eighth of the pages to the streams that start meanwhile.
- A page has 256 bytes instead of 512. A slot then has 7,295 pages, and at most 6,144 are in rings that are not oversized, with 4,096 leases on two members.
- A holder reads no request of a sender before that has its answer ring, and a stream never loses its ring. The ring of a sender is freed as soon as it has ended.

## Options that we dropped

| Option | Why not |
| --- | --- |
| A fixed page for each possible peer | It takes more than half of the slot, and a late stream keeps its one page for good. |
| Freeing idle rings | Busy rings can fill the slot too, and a consumed request could find its ring gone. |
| Reading the doorbell of answers in each poll | It doubles the verbs of a poll. A sender now reads it only when answers are late. |

## Cost

A move of a busy answer ring delays its sender once by half of the overdue time, at least 10 ms. While answers in a ring of an unsuitable size are that late, or others eight times as late, each poll has one more read of 8 bytes. If more than 900
senders arrive before any ring has shrunk, the others wait for up to 300 ms. The doorbell and the chunk header have changed.

## Workers that waited for each other

After that fix, two workers could still wait for each other for good: each had no free page, and its oversized ring held unconsumed first requests to the other. A ring shrinks only once it is
consumed, and neither read it without an answer ring. At full size that needs more than 900 new senders at both, so the test uses slots of 20 pages.

A holder now reads a ring of several pages even without an answer ring. That lets the ring shrink, after which every stream fits and the queued answers are sent.

## Tests

`mailbox_rings.rs`: workers that start one by one, short-lived ones, a fleet that grows to 1,600, and the bytes of streams across moves in both directions.
