# A copy lock outlasted the drain

**Found by** the test suite. `a_writer_finishes_the_copy_of_a_killed_copier` had been changed to allow it.

**How it shows.** The machine of a copier crashes while it fills a group of a mirror, and a planned change begins at about that time. The commits to that group have an unknown outcome. Nothing is lost.

**Cause.** Those commits have written the backup, and wait for the copy. Its lock lasts until the lease of the copier expires after 1 s, and the drain is forced after the same time.

The original test no longer shows it: neither did 80 seeds, nor 210 crashes at intervals of 8 ms. With an `add` from a second command, 5 of 24 seeds do.

| Attempt | Seeds with unknown outcomes after the crash, of 24 | Verdict |
| --- | --- | --- |
| None | 5 | |
| A waiting writer revokes a copier without a session once a change is accepted | 0 | It repeats the copies of live commands. Without any crash, 4, 11 and 18 of 24 seeds then had unknown outcomes on links of 6, 3 and 2 MB/s, instead of 0, 1 and 4. |
| A drain timeout of 1.3 s | 0 | It moves the bug to slower copies and later crashes, and each forced change stops all writes for longer. |
| The commit is acknowledged before the mirror has it, and keeps its lock | Not built | Every unlock would have to wait for the deferred writes. |
| A draining writer marks the copy as void, and skips the mirror | Not built | The copy word must still name the copier, so that the next one revokes it first. It has no spare bit. |

**Fix.** The first attempt revoked at once. A writer now revokes a copier without a session only after it has waited for that copy for the shortest silence timeout, 0.5 s, during a drain. It then has the other half of the drain to copy the group itself.
The change ends the lease of a live command anyway, and the command joins again.

| Seeds of 24 with unknown outcomes, on later code | Without the fix | With it |
| --- | --- | --- |
| A crash, at 20 MB/s | 6 | 0 |
| No crash, at 6 MB/s | 0 | 0 |
| No crash, at 3 MB/s | 3 | 4 |
| No crash, at 2 MB/s | 13 | 12 |

**Limit.** The drain is still forced if the copies that the writers wait for take longer than the rest of it, as on those slow links, or if the crashed copier was a worker with a session.

**Test.** `a_planned_change_after_the_crash_of_a_copier_interrupts_no_write` was an expected failure.
