# Overlapping batches deadlocked and timed out

It cost time, and no wrong answer was seen.

## Symptom

Two `serve` processes ran `MSET` with random keys, without faults.

| Keys per batch | One client | Many clients | `TRYAGAIN` |
| --- | --- | --- | --- |
| 10 of 100 | 715 to 884 per second | 32 clients: 84 to 115 | 2 to 6% |
| 100 of 1,000 | 356 to 381 | 16 clients: 20 to 22 | 22 to 24% |
| 100 of 10,000 | | 50 clients: 25 to 35 | 37 to 50% |

## Cause

A batch wrote all of its intents in parallel, so two batches with several common keys often got some of them each. The one with the lower anchor aborted the other after 32 round trips and paces.
The key then went to its oldest waiter, which might have to be aborted in turn, and the aborted batch started again at once.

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

All of these keep the deadlock and make it cheaper. The last is the best. Its prototype never removes entries from the table, and lets a batch on an unreadable leaf block its successors until it times out.
It also slows one client to 103 per second, since a batch waits for the settlement of the previous one. Without the random delay, the slowest of 16 clients on two common keys waited 958 ms instead of 560.

## Fix

A batch waits for a key only while it has no higher one. That removes the deadlock, and with it the aborts, their timeout and the priority of anchors. Wound-wait would need an age that compares across machines, and
still aborts. Taking one key at a time would cost three round trips per key, so the keys are taken in parallel stages, and the intents above a blocked key are withdrawn. After a conflict the stages grow by 4 from one key on.

A waiter also reads its key again after an eighth of its wait so far. With exponential backoff, a key at the end of a long queue would stay unused for about as long again.

| Batches | Simulator, 2 and 8 workers | Two `serve` processes before | After | One client |
| --- | --- | --- | --- | --- |
| 32 clients, 10 of 100 keys | 159 and 91 per second, of 213 for one client | 170, 1% failed | 822, none failed | 1,853 |
| 16 clients, 100 of 1,000 | 60 and 38, of 112 | 23, 21% failed | 223, none failed | 425 |
| 50 clients, 100 of 10,000 | 105 with 2 workers | 31, 42% failed | 199, none failed | |

The real figures are single runs of 3 s on a busy machine. The last two columns are of a build with debug assertions, in which one client alone is a third slower.

Nearly all pairs of these batches conflict, so the rate of one client is the ceiling. The queue of each key is in order of age only within one worker, and a batch may wait for many keys in turn. The slowest of the last row took 1.4 s, and the mean 0.25 s.

## Aborts without a deadlock

With 16 clients on 8 workers, about one batch in 100 still waited over 1 s with its lower keys held, and the batch behind it took that for a slow owner and aborted it. Reading a
blocked key more often did not change that, since newer batches pass a waiting one on the keys that it has not reached. A batch now aborts that of a live lease only after half of its own timeout.
A single write still does so after 1 s.
