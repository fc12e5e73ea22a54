# Mutants of the safety rules

The write path, the mailboxes and the read path were rewritten after the last [audit](audit.md). The seeded bugs show that the
simulator catches the mistakes that their author thought of. They do not show whether any test depends on the other checks and waits.

## Method

198 mutants were chosen by reading the commit, delegation, read, copy and recovery code. Each removes a check, skips a wait or moves a bound by
one. All are compiled into one build as `if is_mutant(n) { .. } else { .. }`, and an environment variable selects one. A mutant then costs no build.

Each ran 2,000 seeds, then the unit tests of the pool and the tree, and the scenario and membership tests without the cost tests. That took a few seconds on
8 cores if a seed failed, and about 80 s otherwise. 181 mutants are of f649adc, and 17 of the block writer and the reads of backups that followed it.

| Result | Mutants |
| --- | --- |
| Killed at once | 128, two of them by a run that did not end |
| Killed by a new test | 27 |
| Their code has been removed | 4 |
| Equivalent, or covered by a second check | 19 |
| They cost time, or give a less precise error | 13 |
| [Survived the first tests](#the-last-seven) | 7 |

## Bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| **A write that had returned could take effect after a later one.** A delete that had waited removed the value of a put with a later stamp. The absent key then counted as unwritten since the stamp of the delete. | Reading. A unit test shows it, and no run did. | A delete records the latest stamp of its key. |
| **A worker panicked.** The compaction read a leaf, and then the sibling that had absorbed it meanwhile. It planned a layout with duplicate keys. | Seed 8067, one of 100,002 | Two nodes are joined only if their fences meet. |

## What the tests lacked

- **A single link that lags.** A missing wait is wrong only while one link is behind the others and its worker then dies. `link_stalls.rs` does that 48 times
  per seed. It found no bug in 48,000 seeds. Scripts there cover the dirty mark, the rollback of a move, the rollback bit and the claims of a large value.
- **Most ways into the history of a leaf.** No test failed when a new lock or a split forgot it, or when a stamp was one too low.
- **The format under a crash.** No test changed a header or an inner node, or repeated a commit on retired blocks.
- **One test had stopped testing its rule.** `a_write_that_only_a_delete_has_seen_is_applied_once` let the holder delete the key all the time. Since the order of
  writes, the put was then parked, and its offset was stored long before its commit.

Seven first versions of new tests passed with their mutants too. A pool of three small servers has no allocation table away from a given server, the first
worker has its home on the first leaf, and the first leaf of a split holds only acknowledged keys. A test counts only once it has failed.

## Equivalent mutants

| Mutant | Reason |
| --- | --- |
| No wait for the consumed offset in a batch without changes, at the home member | Its confirmation follows the offset on that link. |
| Answers at the home member without a pending publication | The commit has been executed. |
| A splice may write nothing. | It then pings both replicas in the order of a commit. |
| `fail` does not flush the results first. | The earlier result is still the first in the list. |
| A scan accepts a frozen block after a live one of the same read. | The leaf was live during that read. |
| A lock by key ignores the high fence, and so does a separator (2). | The high fence of a node never changes. |
| A lock by key ignores the level. | Only the root changes it. Downlinks and merges compare the level or the child again. |
| New nodes do not wait until they are writable. | Their claims were committed in the same group. |
| A recoverer does not await its unlock. | The rollback is complete, and its own list has the lock. |
| One flag completes a stage, or a closing lease writes its flags without a ping (2). | Each rule makes the other one redundant. |
| A session drops its tasks before it closes its links. | The driver sends nothing on a link without owners. No run with a reset link showed an unlock. |
| A sender that is replaced in its slot stays live, or its answers go to the next lease (2). | The listing that frees the slot has marked it as ended. |
| A parked write is released one tick early. | The batch checks its echo again. |
| The block writer takes a marked leaf. | It refuses a frozen block. |
| It does not compare the fences of neighboring blocks. | Under the lock, valid blocks in adjacent slots meet. |
| A backup may confirm a lock. | A lease is revoked on every member before its lock changes hands. |

These cost only time: parked writes neither come first nor block later ones (2), a batch without changes leaves retired blocks, a frozen leaf stays indexed, a peer is
fenced without a fresh listing, and lock lists are read before the revocation, which a takeover repeats. These turn "not applied" or a success into an unknown outcome or a wait: a remote write or a block write waits for its shard under the
lock (2), a cancelled or parked write keeps its flag (2), a write starts after its timeout, and a closing worker stops polling or releases its slots early (2).

## The last seven

Each test below fails with its mutant and passes without it. None found a bug in the code.

| Mutant | Test or reason |
| --- | --- |
| A write that returns from a holder gets the stamp 0. | `a_delayed_write_does_not_overwrite_one_that_a_former_holder_has_declined`. A merge lets a worker hold a leaf for which it still has a hint. |
| `Guard::unlock` ignores a pin. | `a_write_does_not_unlock_a_leaf_that_waits_for_its_downlink`. It checks the lock, and does not run the merge that the lock prevents. |
| A batch that is committed singly keeps stale operations. | `a_holder_drops_the_writes_of_a_crashed_sender_from_a_batch_that_it_commits_singly`. With the mutant, 82 writes apply more than 2 s after the crash. |
| A route from a parent counts as a left link. | `a_late_route_to_an_absorbed_leaf_does_not_count_as_a_left_link`. With the mutant, an acknowledged key reads as absent. |
| A sender that ended before its first request counts as live. | It costs only time. A new sender has the echo 0, which is later than no stamp, so its writes are parked. An ended sender echoes no tick. |
| A reader caches one leaf too many of an abandoned forecast. | `a_reader_does_not_cache_the_unlinked_leaf_of_an_abandoned_forecast`. With the mutant, a lookup returns a value that was rolled back. `…_of_a_replaced_forecast` shows the same mistake where one forecast replaces another. |
| A write that returns from the block writer gets the stamp 0. | Its code is gone: `Operation::for_request` takes the stamp for all three callers, and four tests fail if that is 0. No script reaches the block writer's case, which takes a merge in progress. |

## Moved, returning and former members

57 mutants removed one rule each of the search by incarnation, the readmission without a reset, the verification of images and the uncertain leaves. 32 survived the tests of those changes.
Other tests, most of them new, fail with 18 of them: `membership/moved_members.rs`, `scenarios/salvage/`, and the unit tests of `change`, `rollback_log` and `survey`. Of the other 14, four change no answer:

| Mutant | Reason |
| --- | --- |
| A survey or a search omits the addresses at which the last lease found members (2). | They are in the list of the process or in the configuration too, so it costs only time. |
| A search keeps the connection to an old image. | The attempt rejects it again. |
| An abandoned member is readmitted without a reset. | A salvage forgets its replicas of the shards without a backup. |

Ten have a test that fails with them, as do three later rules. Where a script would need three faults in one order, the test stores the state in the memory of a server, or calls the rule itself.

| Mutant | Test |
| --- | --- |
| An uncertain leaf keeps its state after the recovery. | `a_session_between_two_losses_discards_no_claimed_leaf` |
| One empty server replaces two members. | `an_empty_server_that_is_listed_twice_replaces_one_member`, `an_empty_server_with_the_names_of_two_members_replaces_one_of_them` |
| Two processes with different DNS caches relocate a member in turn. | `a_worker_for_which_no_member_has_moved_does_not_undo_a_relocation` |
| A former member in a later epoch is used. | `a_recovery_takes_nothing_from_an_evicted_member_that_another_pool_has_raised` |
| A readmitted member stays a witness for others. | `a_readmitted_member_forgets_the_starts_of_the_other_former_members` |
| A former primary does not inherit the rollbacks of its time as a backup. | `a_former_primary_has_the_rollbacks_of_its_later_time_as_a_backup` |
| A copy clears the lock words first. | `a_readmitted_primary_keeps_each_lock_until_its_node_is_copied` |
| Uncertain leaves are erased last. | A unit test, until [all overlapping leaves](bug-accepted-loss-drops-overlapped-leaves.md) came to be erased after the rebuild |
| A locked free node keeps its image. | `a_recovery_erases_a_free_node_that_is_locked_on_the_former_primary` |
| Uncertain leaves stay although a group is lost. | `a_lost_group_discards_the_locked_leaves` |
| A loss during an interrupted recovery is ignored. | `every_group_counts_as_lost_once_an_interrupted_recovery_has_lost_another_shard` |
| A lock attempt ignores a commit mark. | `a_lock_attempt_that_finds_a_mark_waits_for_the_copy_of_its_group` |
| The group of a marked node is copied after those of writes. | `a_read_that_finds_a_mark_does_not_wait_for_the_groups_of_earlier_writes` |
