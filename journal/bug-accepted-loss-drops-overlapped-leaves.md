# `recover --accept-loss` drops entries of a split that was being rolled back

**Superseded.** [A later decision](unresolved-commits.md) removed the cause, and with it the uncertain leaves and the expected failures that this entry names.

**Found by.** A model-run test that loses two memory servers in turn during splits and merges, and compares every key with a model.

**How it showed.** The first loss left shards without a backup. 10 of 100 runs lost 3 to 32 keys of listed ranges, although every group had a copy.

**Causes.** An [uncertain leaf](bug-second-loss-just-after-eviction.md) was discarded beside nearly any overlapping leaf that did not stay. A recovery now follows the left links from the leaves that stay,
and asks of each overlapping leaf whether it can have a later write.

| Cause | Fix |
| --- | --- |
| A leaf that only an uncertain one links was discarded if its lease was revoked or released, or if it was uncertain too. | The link keeps it. |
| A leaf of a former backup was discarded beside a frozen one, or beside a lost group. | It lacks no commit, so only a leaf that stays takes a part of its range. |
| The new leaves of a split stayed although one of them was never written, and took the range of the old leaf. | A chain of left links that breaks inside the old leaf was never committed. |
| A new leaf of a revoked lease may be linked or rolled back. | A restored table names the lock holder of the old leaf. A leaf of that lease stays, and one of another lease was rolled back. |
| An empty leaf that was absorbed and not yet freed looked like a new one that was emptied and frozen after the eviction. | No leaf is marked for a merge into a shard whose former primary may be behind, so a frozen leaf has no later write. |
| A frozen leaf was discarded beside the new leaf of an absorption that was not committed. | The leaf that links the frozen one decides. |
| The sweep could free a leaf whose absorption the former primary lacks. | That merge waits for the backup. This was found by reading, and 192 simulated runs without the fix did not show it. |
| An overlap that cannot be decided discarded the whole leaf. | It keeps the range above. Overlapping leaves are erased only after the gaps are filled, so an interrupted recovery decides the same. |

Of 200 simulated runs, 7 lost keys without a revocation, and none does now. On real processes, with larger batches, 17 of 45 runs lost keys before and none of 42 after.

**Cost.** While a shard has no backup, a merge first locks the right sibling of each leaf, one at a time. A recovery sorts all leaves once more.

**What stays open.** In both cases two histories leave the same leaves and tables. In one the old leaf has the last write to a key, and in the other a new leaf has it.

- The former primary stopped within the round trip of a rollback, so its lock word names the recoverer. The promoted backup may have kept the split of the revoked lease, or an earlier recoverer may have
  rolled it back and written to the old leaf. The range of the new leaf is dropped, unless a settlement has found it linked. A fix needs a lock word that names both leases, and was not built.
- A third loss leaves a group without a copy. A leaf of a former primary may have been split into that group, whose writes are gone, so keeping it could serve replaced values.

A leaf of a former primary also loses the range of a leaf that a later eviction has made uncertain [before its settlement](bug-leaves-of-two-evictions-exclude-each-other.md).

**Tests.** `former_members/random_commits.rs` and the unit tests of `salvage/survey.rs`. `an_accepted_loss_keeps_the_entries_of_splits_that_were_being_rolled_back` is expected to fail,
and `a_lost_group_discards_the_locked_leaves` shows the third loss.
