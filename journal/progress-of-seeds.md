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
