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

## Tests that the later fixes changed

A second model-run review read every removed or changed line of the tests and checkers from b4c00d9 to b754ec5, commit by commit. No earlier form that was run again gave a wrong answer.

| Earlier form | Result | Now |
| --- | --- | --- |
| `repeated_stops.rs` stops servers while leaves are locked. | **6 of 288 runs list a leaf as lost.** It keeps its entries. | Restored beside the later form. [That leaf](bug-second-stop-during-admission.md#an-idle-lock) is no longer listed. |
| An `MGET` is answered within 1.2 timeouts. Three tests allowed 2. | The replies take up to 1.03, also in 30 runs on a busy host. | One allows 1.2. In two the deadline itself can be 1.2, so they allow 4/3, which is the documented 2 s at the default. Their timeouts are two or three times as long, which leaves time for the scheduler. |
| A scan behind rolling deletes ends within 550 ms, on one seed. It became 900 ms on 12. | 505 to 675 ms over 100 seeds, and 605 on that one | 750 ms. The earlier limit ignored the documented restarts. If no leaf is empty at the start, none of 100 seeds exceeds it. |
| An insert depends on at most 6 frames. It became 6.1. | 5.35 on the fast network. On the slow one, its seed takes 6.03 and the next four 5.84 to 5.88. | Restored, since later fixes put that seed at 5.87. The mean of four seeds has the same limit. |
| No insert takes 2 s just after all round trips rise to 60 ms. A warm-up skips that. | 1.2 to 2.3 s, and over 2 s at 5 of 40 start times. b4c00d9 has 1.2 to 2.2 s, and 2 of 40. | The warm-up stays. That precondition depended on the schedule, and the takeover misses its bound in both forms. |
| Workers without lockstep miss the limits with 36 depots. It became 300. | With 36 they now meet them. | The test did not require that workers in step meet them with 300. It does now. |
| A full pool with long separators has 7 MiB per server and values of 200 bytes. | It passes. | Restored beside the later form |
| Two recoveries need no `--force` while a server is unreachable. | Both are refused, as intended. | Both schedules assert the refusal, and then force the recovery. |
| A repeatedly paused holder has nodes of the usual size. | It passes. | Restored beside the later form |
| Chains of leaves are consecutive in `takeover.rs`, `degraded.rs` and `repairs.rs`, and 20 senders start first in `mailbox_rings.rs`. | They no longer reach the state that they test. | The later forms stay. |
| A sender delegates more than 200 large writes. It became 100. | It delegates 154. | Kept. That only proves that the test uses delegation. |

These changed with the intended behavior, and were not run again: a dropped future cancels its write, an `MGET` has one deadline, `MULTI` is refused at its commands, and a lock word on a backup may hold a mark.
The audit's pruning of range deletes is compared with an exhaustive search, now on 100,000 histories.

A third review read the test changes of a2ba26e, 969ed68 and 947121f. None loosens a limit, a workload or a seed of an earlier test.
