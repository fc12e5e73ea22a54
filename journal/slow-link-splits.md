# Splits on slow links, and with writers apart

## Problem

On 200 + 24 machines with a few links of 35 to 120 ms, the busiest holder served at most 270,000 inserts/s at 72% of its core. In the simulator, with
`--workload single-tail --network noisy --workers 64` at 600,000 inserts/s, under a tenth of the new leaves came from a forecast. Most came from splitting
older leaves again, with nodes from the allocator, and 36% of the inserts were routed twice.

| Limit | Effect at 4,900 leaves/s | Now |
| --- | --- | --- |
| 1,024 new leaves without a downlink, and 1,024 nodes locked ahead | 210 ms of leaves | 1,024 nodes of forecasts for each member, since lock lists are per member |
| Six extents of 224 nodes. A larger split ended the plan. | About 180 ms ahead | 0.8 s are claimed, and a split waits for further extents. |
| Locks four mean round trips ahead | A stalled server was waited for once more. | Four of the longest recent round trips |
| A plan ended after 250 ms without an insert | A stalled commit ended it. | Also 16 of the longest recent round trips |
| 512 downlinks per commit of a parent | 1,700 per second at a cycle of 300 ms | The budget of a load, about 10,000 |
| Leaves that are split off had an eighth of their entries | After a stall the first sender is hundreds of leaves ahead, so the plan failed, with an exponential backoff. | Once the density is confirmed, 0.8 s of leaves may be nearly empty. |
| A leaf was counted 400 ms after its split | With writers 2 s apart the spans were too long, and every leaf split again. | It is counted once the last writer has passed it. |

## Results

One seed each. The second and third rows had a commit budget of 4,096 nodes, so they do not separate it from the first five changes.
The budget is now 512 nodes. These runs preceded the last three rows of the table of failures, and the pipelining of frames.

| 600,000 inserts/s, noisy | p50 and p99, ms | Leaves from a forecast | Pool bytes per entry |
| --- | --- | --- | --- |
| Before | 209, 647 | Under 10% | 78.7 |
| The first five limits removed | 137, 287 | About 20% | 74.0 |
| With sparse leaves too | 103, 287 | All, after 2 s | 69.7 |

With 16 writers that are 2 s apart on the parcel mix, the last two changes and the longer retention of split-off leaves together changed these figures:

| | Splits in 2 s, of 985 needed | Pool bytes per added entry | Bytes per operation: commits and locks | Misdirected | Scans |
| --- | --- | --- | --- | --- | --- |
| Before | 1,280 | 86.5 | 395 | 90 | 273 |
| After | 994 | 73.0 | 148 | 58 | 467 |

The leading writers scan sparse leaves, which is the price of fences that do not move. Counting leaves later had no effect before the retention, since the
holder did not see the late inserts.

## What failed

| Attempt | Result |
| --- | --- |
| A bound of 48 sparse leaves beyond twice the full ones | It was stricter than before for large commits, which are the ones after a stall. |
| Clustered keys only if an empty leaf and an overflowing one are in one split | `clustered-timestamps` took 113 pool bytes per added entry instead of 82. |
| A new plan continues at the density of the last one, or trusts that of an earlier holder for sparse splits | 417 and 200 bytes there. A plan that began within one timestamp is far too dense for the next. |
| Claims of 0.8 s from the first split on | Two tests of shrinking pools failed, since a short burst claimed far more than it used. A plan now claims at most as many nodes ahead as it has split off. |
| A tolerance of 5% for the span | An estimate that approaches from above stopped 4% too long, and a third of the leaves overflowed. It is now 2.5%. |

## The mailbox

It was left as it is. With 200 workers at 15 million operations per second it takes 58 bytes and 0.5 verbs per operation, and the inbox reads and checks an insert of the
busiest holder in about 30 ns. Its limit on slow links was the number of frames in flight.
