# Waits for free nodes added up to a short timeout

**Found by** the simulator: seed 9002477 on e019915, and 2181, 9113394, 9120853 and 9121769 on 1030ad8. In about 1 of 10,000 seeds, writes with a timeout of 400 ms timed out after the last fault.

## Cause

The pool ran full during those writes. An allocation that sees claims of other workers [waits 250 ms for their return](bug-false-pool-full.md), under the lock of its leaf. Each successful allocation allowed
another wait, and each worker that got the lock had its own. So the writes to one leaf sat through several waits, and timed out instead of being applied or refused.

## First fix

- A wait for other workers ends when the oldest running write of its worker has used three quarters of its timeout. While it has delegated operations, whose age it does not know,
  successive waits take a quarter together.
- After a wait that has ended in a refusal, there is none for a second.
- The last search is at the end of the wait, and not up to 100 ms later.
- A shortage that has ended no longer counts. A worker whose last allocation had been refused did not wait at all, however long ago that was.

The cost is that a write can be refused while another worker has spare nodes, within that second or if the timeout is below a second.

## Attempts

We forced the case in every seed: a timeout of 400 ms, 40% large values, and room for 1 to 16 of the largest.

| Rule | Failures per 1,000 seeds |
| --- | --- |
| Only the last search at the end of the wait | 28 |
| Also no wait for a second after a refusal | 20 |
| Also no new wait after a success | 12 |
| One end for the waits of all workers, from checks every 100 ms | 3 |
| The same, if a check needs 48 free nodes | 0.8 |
| The fix without the rule for delegated operations | 5 |
| The fix | 1 |

We dropped the common end: in a pool that stays nearly full, no allocation would wait again.

## Second fix

That left the writes that wait for the lock, whose age a holder does not know. Successive holders could each wait 250 ms ahead of one.

An allocation now waits only for the nodes that its own worker is freeing, for at most 24 round trips. It then fails, and the commit tells each refused write whether other workers have claims
that they are about to return. The worker that has the request, and so knows its timeout, repeats it up to four times within the first half of that timeout. It holds no lock meanwhile.
The deadlines of the first fix are gone.

Our first version refused writes that the old one had applied. A waiting allocation used to claim every free node at once, so the checks of the other workers found none. Now a few nodes stay free,
too few for a large value. A check therefore needs 96.

**Cost.** One more kind of answer in the mailbox. With a timeout below about 0.6 s, a write can be refused while another worker has spare nodes. A downlink or a merge that finds the reserve empty no longer waits
for other workers, and is left to the sweep or to the next writer. Forecasts end once fewer than 96 nodes are free.

## Tests

In `scarce_nodes.rs`: `a_write_that_needs_the_lock_outlasts_the_waits_of_other_workers`, `a_write_that_waits_for_nodes_delays_no_other_write_to_its_leaf`, and those in which a write and a load get the spare nodes of another worker.
