# Open: inserts of a closed loop take more round trips

**Found by** the test suite. 200 simulated workers each keep eight inserts of one ascending run pending. The test allowed 600 bytes per insert, a median of 10 round trips and a p99 of 18.

**Causes.** There are two, measured on 12 seeds:

| Setting | Bytes | Median | p99 | Seeds beyond a limit |
| --- | --- | --- | --- | --- |
| The newest writes of a fast tail wait for one commit | 543 to 605 | 10 to 12 | 15 to 19 | 7 |
| Without that wait | 521 to 584 | 9 to 11 | 14 to 21 | 2 |

1. That wait saves late inserts while senders have further writes on their way. In a closed loop they have none, so it only adds latency.
2. The limits were near the noise before. The seed of the test had a p99 of 21 without the wait, in a run in which a forecast failed.

No write is withheld in these runs, and no sender has a backlog.

**Tests.** `an_insert_of_200_senders_takes_at_most_600_bytes_and_10_round_trips` has the old limits on 12 seeds, and is expected to fail. `the_senders_of_a_hot_leaf_do_not_read_all_doorbells` has them on one seed, which passes. Of the 12 seeds, only one now misses them, with 666 bytes, 11 and 24.
