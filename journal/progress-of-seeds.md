# Random seeds that check progress

## Problem

A refusal or a timeout was a valid result of almost any request of a seed, so the seeds could not see starvation. They already had 2.5 slots per worker in a large fleet, and slow disks with long checkpoints.
But any request could get `PoolFull`, and with writes of over 1.25 ms, 99 of the last 100 requests could time out. Their load also ended after 100 requests, so a write that [later ones keep passing](bug-high-key-in-backlog.md) succeeded in the end.

## Decision

All additions only check, or follow the last request of the earlier run. So every seed keeps its plan and its faults.

| Check | Seeds |
| --- | --- |
| No delete and no range delete ever gets `PoolFull`, also during a fault. | All |
| After the last fault, no request exceeds the default timeout of 5 s. | Those with that timeout and no batches |
| Each request that has timed out after the last fault succeeds when a new worker with the default timeout repeats it. | The others |
| One worker keeps 48 large puts to four keys pending, and submits a request for a key below, between or above them. At most 96 puts that follow it by over 100 ms may complete first. | Those without a disk and with a round trip of 1 ms or more, which are a quarter |

The last check counts puts, since a bound on time would have to allow for the stalls of the slowest seed. It ends as soon as the request has completed.

## What failed

We first required the 5 s of seeds with batches too. 3 of 2,000 failed: 631, 1225 and 1275. All have a round trip of 5 ms, slow or stalling hosts, and 40% batches on few keys.
The batches of different workers [take turns in no fair order](direct-batches.md#batches-that-share-keys), and others completed during those 5 s. That is a known limit, so those seeds require only that the repetition succeeds.

## Seeded bugs

| Seeded bug | Earlier behavior | Test in `seeds.rs` |
| --- | --- | --- |
| `no-log-backpressure` | [A full ring silences its server](bug-copy-evicts-its-target.md) | `seeds_catch_a_log_without_backpressure` |
| `change-awaits-slots` | [A planned change waits for slots](bug-large-fleet-stops-writes.md) | `seeds_catch_a_change_that_waits_for_slots` |
| `commit-lowest-keys-only` | [A commit always takes the lowest keys](bug-high-key-in-backlog.md) | `seeds_catch_a_write_that_starves_behind_lower_keys` |

## Results

Seeds 0 to 1,999 pass. Seeds 100,000 to 104,999 ran on a286ef8a with these checks, while the bound of 5 s still applied to batches. 25 exceeded that bound, all with batches and a round trip of 1 ms or more, and they pass with the final rule.
Three others failed. Later commits changed their schedules, so we traced them on a286ef8a with the checks of aa3fcbc6 applied. They had three different causes, and each now has a fix and a test of its own.

| Seed | Failure | Cause |
| --- | --- | --- |
| 104102 | A range delete got `PoolFull`. | [The reserve did not hold the largest value](bug-reserve-smaller-than-largest-value.md) |
| 100793 | In a full pool, a batch that ran alone timed out after 5 s. | [A holder used its own timeout](bug-holder-uses-its-own-timeout.md) |
| 104293 | One of 12 closing workers had not exited after 60 s. | [A dropped listing blocked all later ones](bug-dropped-listing-blocks-directory.md) |

The seeds catch `no-log-backpressure` by an eviction under plain writes, in 3 of the first 160. None of those catches it by the copy to a new server, which `slow_disks.rs` covers.

## Why seeds with batches exceed 5 s

We applied the bound again to the 211 of the first 2,000 seeds that have batches, the default timeout and a round trip of 2 ms or more. Four failed: 438, 1225, 1275 and 1946.

We had blamed the order of the batches, but the main cause is their rate. Three of those seeds submit dozens of batches on a few keys almost at once. The attempts of different workers run one after another, and each keeps its keys for about five writes. In seed 1946, batches from the first 100 ms completed steadily, in the end one per 100 to 200 ms, until the last nine timed out at 5 s. So no order would have served all. Only in seed 438 did one batch time out alone, after later ones had passed it.

The exemption therefore stays. Removing it needs [one attempt for the batches of several workers](direct-batches.md#batches-that-share-keys), which is a new kind of delegation. The expected failure is `one_batch_of_each_of_many_workers_on_the_same_keys_commits_within_the_timeout`: with a round trip of 10 ms, 37 of 48 batches of 12 keys time out.

## Seeds with batches after those fixes

Seeds 0 to 1,999 pass on c9507c3b. We then ran only seeds with batches: the 2,168 from 400,000 to 404,999, and the 1,623 from 300,000 to 329,999 that also have a full pool. Two failed, and neither is fixed. No seed violated a safety check.

| Seed | Failure | What the trace shows |
| --- | --- | --- |
| 401627 | A batch that ran alone timed out after 5 s. | The answers of one holder took 3.7 s. One of them had a previous value of 37 KB. With 65 workers and scratch slots of 256 KiB the rings of a mailbox are short, and the round trip with its jitter is about 20 ms. |
| 403326 | The pool had not recovered 40 s after a restart of all servers. | The links carry 5 MB/s. The last request timed out 13 s after the restart, and after 28 s the workers reported one member as slow. That verdict lasts 20 s, and `status` still showed it in the idle pool. We did not find what had loaded that member for so long. |

The expected failure for the first is `a_delegated_swap_of_the_largest_value_takes_under_200_round_trips_beside_many_leases`. That write takes 490 round trips with 65 workers, 88 with two, and 98 with 65 workers and slots of 2 MiB. The second has no test, since any change of the schedule would move it to another seed.

Before those fixes, de21f7a8 failed 4 of the 18,000 seeds from 200,000 on. A write got `PoolFull` in 208229 and 214270, a request timed out after the last fault in 214875, and 107 later puts overtook one in 217099. The first passes with the larger reserve. We traced none of them.
