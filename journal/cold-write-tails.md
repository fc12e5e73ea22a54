# The slowest writes to cold leaves

## Problem

On 32 cores with 12 memory servers and 26 compute servers, most workloads with writes to old leaves missed p99 10 ms at any rate. Some also completed less when they were offered more.

## The pace is not the cause

We had expected the three paced frames of a block write to set its p99. One run for each setting, with 30 million entries and steps of 0.7 s, refuted that. Cells are the p99 in ms.

| Longest pace | `churn` at 1.2M | `ycsb-a` at 2M | `small-depots` at 1.5M | `secondary-key` at 2M | Frames per second |
| --- | --- | --- | --- | --- | --- |
| 2.6 ms, as today | Disturbed | 20 | 16 | 11 | 260,000 to 310,000 |
| 1 ms | 30 | 16 | 13 | 13 | 320,000 to 380,000 |
| 0.4 ms | 31 | 22 | 22 | 11 | 310,000 to 360,000 |
| 2.6 ms, but expedited while a lock is held | 24 | 20 | 17 | 15 | 290,000 to 430,000 |

Holders expedite nearly every link anyway, so frames leave as fast as the six cores of the memory servers answer them. A step then takes about 1 ms at any rate, and p99 is the number of steps of the slowest
hundredth of the writes. The parcel mix has about eight.

## Each change

Figures without a machine are from the simulator with 24 workers on its fast network, one seed each.

| Change | Reason | Gain |
| --- | --- | --- |
| All workers together have about 32,768 block writes in flight | Each had up to 6,144. In an overload their locks collided, the leaves were then kept for their senders, and that caused further collisions. | On the machine, `uniform-updates` completed 4.3M of 6.5M offered instead of 3.0M, and `churn` 2.5M of 3M instead of 1.7M. Those runs also had a shorter pace, which alone gave 2.7M to 2.9M and 1.7M to 1.8M. A limit of half that gave 3.6M and 2.3M. |
| The speed of a sequence counts the leaves between the one that locked ahead and the one that it reached, and up to 64 are locked | One leaf showed at most 250 leaves per second, and the largest depot of `churn` passes 1,300. | p99 of a delete: 20.2 to 8.1 ms in `churn`, and 10.8 to 8.1 ms in `rolling-deletes` |
| A commit counts each of its blocks for a sequence, and a leaf shows up to 1,000 leaves per second | A commit of scattered deletes counted as two blocks, so a fast sequence never started. | Of 27,000 deletes at 2,000 leaves per second, 19,453 were parked, then 4,735, and with both 1,096. |
| A leaf is locked ahead only if the sequence will reach it in time | Random updates of a kept leaf also looked like a sequence. | 4 instead of 10 such locks per 1,000 operations of `rolling-expiry`. Its senders find more holders by a failed attempt, so the verbs are the same. |
| Each insert keeps a contended leaf for 20 ms longer, up to 160 ms | A hint lasts for over 300 ms and a lock for 40 ms, so each random gap in a run cost every sender a declined write. | p99 of an insert: 12.9 to 10.6 ms in `long-records`, 12.4 to 10.1 ms in `rolling-expiry`, and 12.3 to 11.7 ms in `small-depots`, with the next row |
| A block write whose key has been split off follows the header at once | It read the whole leaf first. | 432 instead of 540 lock bytes per operation of `small-depots`, with the previous row |
| One shift of entries for held leaves and for block writes | There were two, and that of block writes decoded each block into a node of its own. | 288 instead of 313 commit bytes per operation of `small-depots`, and 280 instead of 270 in `late-arrivals` |
| A leaf that has been locked is not decoded | Its entries were decoded, dropped, and decoded again to tell whether it is a tail. | Not measured alone. Both were 2 to 3% of a profile. |

Entries pass through at most 12 blocks, and 3 in an irregular leaf. With 12 there too, lookups of names took 1.17 round trips instead of 1.10, since only a new layout updates a directory. Their
bytes vary from 460 to 1,470 between such settings without a trend, which is not explained.

**A wrong guess.** The longer lock and the lookahead first applied to a sole writer too. A scan then no longer overtook its rolling deletes, and a full pool took longer to refuse a write.

## Why the updates of hot keys stay parked

An echo is about three steps old when it arrives, so a key with 250 writes per second has nearly always been written since. Two writes in one poll need an echo that follows both in any case. In `ycsb-a`, the
keys with such rates take about a third of the updates, by the Zipf distribution. So parking does not sustain itself, and the slowest hundredth always includes a whole exchange: ten steps instead of six.
Only a bound on the rates of clocks would remove it, which [the order of writes](late-writes.md) does without.
