# Open: overlapping batches deadlock and time out

This is open. It costs time, and no wrong answer was seen.

## Symptom

Two `serve` processes ran `MSET` with random keys, without faults.

| Keys per batch | One client | Many clients | `TRYAGAIN` |
| --- | --- | --- | --- |
| 10 of 100 | 715 to 884 per second | 32 clients: 84 to 115 | 2 to 6% |
| 100 of 1,000 | 356 to 381 | 16 clients: 20 to 22 | 22 to 24% |
| 100 of 10,000 | | 50 clients: 25 to 35 | 37 to 50% |

## Cause

A batch writes its intents in parallel, so two batches with several common keys often get some of them each. The one with the lower anchor aborts the other after 32 round trips and paces.
The key then goes to its oldest waiter, which may have to be aborted in turn, and the aborted batch starts again at once.

## Options

The simulator ran closed-loop clients with batches of 100 random keys of 1,000, until 150 had ended. One client alone reaches 127 per second. Each cell is one run of 16 clients, as batches per second
and failed batches.

| Option | 2 workers | 8 workers |
| --- | --- | --- |
| No change | 10, 19 failed | 13, 12 failed |
| A free key goes to the waiter with the lowest anchor | 15, 11 failed | 14, 13 failed |
| Randomized exponential backoff after an abort | 27, 2 failed | 24, 4 failed |
| Each worker retries one batch at a time | 36, none failed | 17, 5 failed |
| A local lock table: a batch starts after the earlier ones of its worker that share a key | 65, none failed | 21, 2 failed |
| The lock table with a random delay after a wait, and the backoff | 59, none failed | 37, none failed |

The last is the best, and is not in the product yet. Its prototype never removes entries from the table, and lets a batch on an unreadable leaf block its successors until it times out.
It also slows one client to 103 per second, since a batch waits for the settlement of the previous one. Without the random delay, the slowest of 16 clients on two common keys waited 958 ms instead of 560.
