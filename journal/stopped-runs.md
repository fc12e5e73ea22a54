# A verdict after a stopped run

## Problem

Generators that fell behind on [large clusters](large-clusters.md) ran on until they were killed. The scan afterwards required every scheduled
write, sent or not, so three scans neither showed a loss nor ruled one out.

## Options

A scan process checks a key range that all generators wrote to, so it needs the progress of all of them. The machines share no file system.

| Option | Result |
| --- | --- |
| Store the progress in the pool | It needs no copying. But the pool may be unavailable at the deadline, and a pool that loses the record would excuse its own losses. |
| The scan reports each generator's earliest missing write, and `merge` judges | It needs no copying. But one hung write excuses all later ones of its generator, and a further run cannot use the data. |
| **Later phases read the result files** (`--after`) | Exact, and it also replaces passing the event time by hand. The files must reach every machine. |

Only the last was built. A generator records the event time up to which it sent its writes, and lists those without an acknowledgement. The list has at most
`--max-outstanding` elements, and is usually empty after 3 s without new operations.

## Limits

- An unsent write is optional, not forbidden. An entry whose delete was due and unsent is [required](bug-stale-answers-in-overload.md), unless its generator left no record.
- A killed process leaves only its finished steps, so its writes from the next step on are optional.
