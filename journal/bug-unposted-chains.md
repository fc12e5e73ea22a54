# Bug: requests to the unposted leaves of a failed holder took seconds

**Found by** the simulated [loss of a memory server among 200 workers](failover.md#with-200-workers), whose slowest operation took 2.9 to 4.5 s
depending on the seed. The limit is 3 s.

## Causes

A trace of each step of the slowest operations, of the repairs and of the downlinks showed these. A round trip took about 50 ms.

| Cause | Change |
| --- | --- |
| A write made a lock attempt for each left link, a read and a repair a read. Chains had up to 130 leaves. | Most leaves of a chain are consecutive nodes, so 16 headers are read at once. A header counts only if the link before it names its node. |
| A write that was withheld from a stalled holder began again at the tail. | It returns to the leaf that the links had led it to. |
| A new inner node stayed locked for 2 s while 16 workers passed the root on, so no leaf below it got a downlink. | The downlink of an inner node ignores the pace. A repair no longer locks the parent of a node that has its downlink. |
| A tail was handed off while up to 20,000 writes waited for their echoes. All were declined, sent again and parked again. | Load moves no tail in the first 2 s of an epoch, if there are 8 or more workers. |

The headers are hints. A request still takes its answer from a valid block, or under the lock.

## Result

With a killed holder, about 190 unposted leaves and a round trip of 20 ms, writes and lookups take 0.5 s instead of 4 s (`unposted_chains.rs`, whose
control reads one header at a time).

**The margin with 200 workers is still small.** These are the slowest operations in seconds, after a cut of the replies and after a pause. Other changes
fell between the rows, and any change moves a figure by about 0.3 s. So only the first cause has a measured gain of its own.

| Code | Seed 0 | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- | --- |
| Before | 2.9, 3.5 | 4.5, 3.5 | Not run, 4.5 | Not run |
| The first change, with 24 headers and two dropped attempts | 2.6, 2.5 | 3.1, 3.4 | 3.2, 2.9 | 2.8, 2.9 |
| The first three | 2.7, 3.1 | 3.5, 3.3 | 3.4, 3.8 | Not run |
| All four | 2.6, 2.7 | 3.5, 3.1 | 3.4, 3.4 | 2.8, 2.6 |

It costs about 1 KB for each step through a chain, from the second link on, and an uneven load for 2 s after a new epoch.

## Chains whose nodes are not consecutive

In a fragmented pool the guess of the next nodes fails, and the repair followed the same links as the requests, one round trip each. But every such leaf is a claim of the failed lease. So its recoverer
now reads the headers of all claims at once, follows their links in memory, and repairs those leaves before the unused claims. The requests then find the downlinks.

With 190 such leaves at 20 ms, writes take 1.2 s instead of 4.1 s, and lookups 1.1 s instead of 4.0 s (`requests_to_unposted_leaves_that_are_not_consecutive_nodes_finish_in_2_s`).
It costs one header and no lock per claim, once per ended lease.

## What failed

None of these had a gain beyond the noise.

- A recoverer read the headers of all claims first, and ignored the pace until it had the lock lists. The repairs still began 1.5 s after the fault, since the rollback takes 0.7 to 1.2 s.
- Every wait for an inner node ignored the pace.
- A declined write read the parent before it tried the tail again, and did not yield the tail.
- In a new epoch, the holder of a tail locked the leaves below it for its senders.
- The copies for waiting writers ignored the pace, alone or with the lock attempts and commits of the first 2 s. The slowest operations of seeds 1 and 2 took 3.1 to 3.5 s, against 3.1 and 3.4 s.
- No link had a pace in the first 2 s: 3.3 s on both.

The links are full for two seconds after the rejoin, so shorter waits gain nothing. Their bytes are spread over the backlog of the reads, reads that miss, lease listings, lock lists and copies.

## Open

Writes [no longer wait for the tail that they have left](bug-stale-route-to-unwritable-leaf.md). After a pause, the slowest operations of seeds 0 to 3 now take 2.3, 2.9, 2.7 and 2.6 s.

- That time is a sum, in which any change moves each term: up to 0.3 s before the fault for a write that its caller repeats, 0.6 s until the new epoch, 0.4 to 0.9 s for the copy of the tail's group,
  0.2 to 0.3 s for the lock attempt, and about 0.8 s for the backlog. Ending the yield to a worker at the tail's home gave 2.2, 2.7, 2.8 and 3.1 s, so we kept it.
- With seed 2 the p99 is still about 1 s after 5 s. The seven remaining links are saturated: with a third more bandwidth it was 0.22 s, and with a fifth less load 0.28 s.
- Until the repair has inserted its downlinks, a request still takes a round trip per leaf of a chain whose nodes are not consecutive, and so does an ascending scan.
