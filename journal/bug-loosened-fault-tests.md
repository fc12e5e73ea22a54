# Fault tests that were deleted, loosened or missing

Found by a model-run review of the history. Each earlier form was run again. None showed a loss or a wrong answer.

## Deleted tests

| Commit | Test | Now |
| --- | --- | --- |
| 7a75d67 | A freeze that split its leaf lost a write. | The same script passes, as `a_stale_reader_sees_the_writes_to_a_leaf_that_filled_up…`. It fails if a merge skips the freeze. |
| 3bb84ff | A holder drops the writes of a crashed sender. | It again requires that one is dropped. |
| 3bb84ff | All reads of a backlog finish before its writes, and reads throttle commits only for a time. | That order was removed on purpose: a write now finishes with up to 8,000 of 20,000 reads pending. `a_read_overtakes_the_writes_of_a_backlog_and_no_request_starves` keeps the purpose. |

## Loosened tests

| Commit | Earlier form | Result |
| --- | --- | --- |
| c7261c3 | 16 sessions sweep the tree. | Restored |
| c4531d9 | No merge is unfinished while the successor still runs. | Restored |
| 4227a7d | Links of 12 MB/s, and a normal p99 after 4 s | Restored, beside the calibrated links. The throttled server showed [a bug](bug-throttled-server-not-named.md). |
| f3e4a5d | Slow servers with the default capacity | Restored |
| 604ed2b | Slower and less unequal workers are level after 3 s. | Restored, beside the later form. Its seeded bug shows only in that one. |
| 4a2e083 | A holder with 600 ms of delay costs the others no more than twice their p99 after 2 s. | **It fails,** with 778 and 1,049 ms on two builds, against about 200 ms without a fault. Its backlog ends in the third second. It is an expected failure now. |
| 3735f69 | A readmission under load takes under 12 s, and no operation takes 3 s. | **It passed on one build, and an operation took 3.96 s on the next.** No operation failed. It takes two minutes and depends on the timing, so it is not an expected failure. |
| c4531d9 | Nothing helps a merge after a load has timed out. | The test was wrong: the same 144 attempts occur without any load. It now turns off the sweep of the loader, and allows it no attempt. Loads without a timeout make 1,467. |
| 5249a08 | Seed 0 catches a seeded bug. | It no longer does, and the system passes it. This test and that of the rollback now search for the seed, which must then pass without the bug. |
| c4531d9, 4227a7d | Lookups of two workers get a slow server evicted within 6 s, and saturate the busiest one. | The first sees no eviction, and the second does not catch its seeded bug. The cause was not traced. `slowness.rs` tests both rules without a tree. |

## Allowances of the random runs

| Allowance | Without it | Now |
| --- | --- | --- |
| The 2 s bound was asserted after half of the single faults. | 1,000 seeds pass. | It is asserted after every single kill or reset with a survivor. Half of the pauses and cuts keep a random length, since those that end no lease are cases of their own. |
| A slow link is healed before the final requests. | Seed 1599 of 5,000 has one request that times out, as not applied. | Kept. That seed has a timeout of 400 ms, 40% large values and links of 5 MB/s. |
| The readmission after a late eviction is awaited. | 5,000 seeds pass. | Kept. One seed in 100,000 takes it, and [the earlier check was wrong](progress.md#an-eviction-after-the-last-fault). |

## Missing tests

Three of the [five changes for 200 workers](failover.md#with-200-workers) now have a test in `failover.rs` that fails without them: the kept lock of a tail, the wait for a worker at its primary, and
the repair without locks. `resumption.rs` tests the wait for three quarters of the workers. `handoffs.rs` tests the redirect after a handoff. `forecasts.rs` tests the link that is followed only towards the key, which takes 6 round trips
and 227 without the rule. No script and none of 600 seeds gave a cache the wrong fences, so a seeded bug does.

## Tests that depended on their seed

`single_deletes_return_their_space_under_faults` could check the pool during a merge of the successor's own sweep. Its recoverer now has no sweep, which also proves that the records suffice. The
[scan over empty leaves](bug-sweep-ends-long-scan.md) showed a bug.

The go-redis tests still skip in CI. They need version 9, and Debian 12 has only versions 2 and 5.
