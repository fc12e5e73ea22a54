# Slow, paused and busy holders

## Problem

On 200 + 24 virtual machines, the busiest holders had a backlog of seconds at about 75% of a core. Waiters revoked them as paused 503 times, and
1.4 million writes got an unknown outcome. A holder could not tell its own long turns from pauses, and any wait of 1.1 s counted, whatever had caused it.

The rules had also grown one fix at a time. A worker could be *slow*, *throttled*, *late* or *lagging*, by four comparisons with two proxies. Delays travelled
with requests and answers, so each comparison had to estimate how old a report was.

## Decision

1. **Work is no delay.** The driver supplies the processor time of its thread, less the time between its turns. That is subtracted from each pause, and counts as steps of progress.
   The computation of an application between two turns stays a pause, since the 2 s bound must hold for it.
2. **A wait counts only for as long as the holder has been pausing,** so a backlog from before one stall revokes nobody.
3. **One report in the slot of each worker** has its delays. A reader gets the present value, so no age is estimated. The word stays zero while all delays are below 4 ms.
4. **One comparison** (`delay.rs`) and one proxy replace the four states. No worker ends its own session: a waiter revokes a holder with a slow link as it does a paused one.
5. **A lock without a commit mark needs no rollback.** Three small verbs free it, 16,384 at a time. Each rollback copied 4 KiB, 1,024 at a time.
6. **A late sender asks for the whole range of its holder.** Its hint had spanned one leaf.

## Results

All are from the simulator. None was repeated on a cluster.

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| 1 | A holder whose work takes 350 times as long, and one pause of 0.4 s: revocations, and times that it gave up its leaves | 1 and 1 | 0 and 0 |
| 3 and 4 | A writer with 100 to 150 ms on one link causes timeouts of a near one | Yes | No |
| 6 | Parcel mix, 12 writers up to 2 s apart, leaves held for 2.5 s: block writes that were passed on per second | 3,001 | 700 |
| 6 | Lock bytes per operation in that run | 20.1 | 15.2 |

Change 2 was not measured alone.

## Wrong guesses

- **"Hints keep late writes from their holder."** With change 6, 76% of the inserts were delegated, as without it. Writers that are apart from the start keep their first hint.
  The others probably wrote to leaves that no worker held any more.
- **"No worker needs to judge itself, if one that has lost a range backs off."** That was not built. Each new attempt of a worker with 300 ms of delay would stall the others for a second, which
  `a_slow_worker_locks_no_free_tail_in_its_next_sessions` forbids. So a worker still chooses its proxy, but from the reports of others.
- **One number for links and pauses** was not built either. While all memory servers pause, a waiter has nearly the delay of a paused holder, and would never revoke it.
- **The age of a frame in flight as the sample of its link.** A frame that has just left made a slow link look prompt, so its delay never persisted, and an insert took 4.7 s.
- **Subtracting only the lateness of timers from a round trip.** A holder with turns of 0.3 s still seemed to have a slow link. Its processor time is now subtracted too, but not from
  the peak by which it counts as a proxy.
- **Following the report of every holder with a link above 50 ms** doubled the reads of waiters while all links were congested. Following only one that was eight times slower than the waiter
  revoked too late: with 600 ms of delay, the p99 of the fourth second was 942 ms. A waiter now follows a holder whose link is slower than its own.
- **A report in the first bytes of the slot.** The redo log covers those, and an idle pool on a slow disk wrote its log for ever.
- **Parking the writes of a majority with 300 ms of delay.** Their backlog blocked the keys of a near worker, whose p90 was 0.9 s.

## Open

- A slow worker sends all writes without a hint to its proxy, also those to leaves that nobody else needs. A distant fleet that shares a leaf with one near worker can overload that one.
- The owner of a tail is still not recorded in the pool, so a new epoch needs the waits of `maintenance/reclaim.rs`. The state of a write is still a retry count and flags.

## A pause that came back as network delay

A busy holder was revoked 0.5 s after one pause of 400 ms, because it reported 288 ms of delay on a fast link. An idle link keeps its last round trip, and the time that the reply had waited for
the worker was subtracted anew in each sample. Two samples later the pause was no longer part of that time. Each link now keeps the difference from the sample that measured it.
`a_busy_holder_keeps_its_lease_and_its_leaves` failed without that.
