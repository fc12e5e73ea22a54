# Restoring the weakened fault tests

Fifteen fault tests had been relaxed, deleted or disabled, and nobody had checked that. The first table has 14 rows: 13 for eleven of those changes, two of which concerned two tests each, and one for a test that ignored a result.
Each was first run in its old form. Three then showed a bug, and one needed a shorter wait. One more bug was found beside them. All are fixed. [A second review](#the-second-review) found further gaps.

| Test | Old form | Relaxed form, and its commit | What failed in the old form | Today's form |
| --- | --- | --- | --- | --- |
| `a_writer_finishes_the_copy_of_a_killed_copier` | No unknown outcome | 16 after the crash of a machine, `d8dfa40e` | Nothing. The [bug](bug-copy-lock-outlasts-drain.md) needed a second command. | The old form, and a test of that bug |
| `a_rolling_restart_under_load_fails_no_request` | No session fails, in 6 seeds | No such check, `c3a2969c` | Seed 10 of 12, by a [bug](bug-stop-after-planned-change.md) | That check in 12 seeds |
| `a_group_on_the_target_of_a_move_is_not_rolled_forward` | A seeded bug of that rule | No seeded bug, `c3a2969c` | The rule is gone, since a mirror takes every commit. The successor catches none of three existing bugs. | **Replaced.** `a_write_that_the_primary_loses_during_a_move_reaches_the_new_replica` reads the write from the former mirror, and catches `roll-forward-skips-mirrors`. The successor stays. |
| `a_load_that_has_timed_out_stops_absorbing_a_frozen_leaf` | No further attempt | Any number after a repair, `f8140582` | 35 attempts, by a [bug](bug-two-workers-settle-one-lease.md) | The old form |
| `seeds_catch_an_old_or_incomplete_image`, `seeds_catch_a_log_that_lacks_what_clients_have_seen` | The general seeds catch `trust-old-image`, `reply-before-sync` and `read-without-stamp`. | Only scripted scenarios do, `5067f8ee` | A search for the first had not ended after 5 minutes on two busy threads. The others were not searched. | **Replaced.** `random_plans_catch_*` in `durability.rs` take the cluster and the workload of a seed, with up to 64 workers, and inject the relevant fault at a random time. They caught the bugs with seeds 0, 1 and 9, which pass without them. |
| `check_zone_fault` | The zone returns, and the pool has its reserve. | It stays out, `34949d12` | Nothing | The old form, with the later check that no shard is degraded. Each of the four tests took about 100 s on a busy machine. |
| `no_remembered_tail_or_forecast_leads_to_a_removed_leaf` | It catches `keep-reset-images`. | It needs that and a kept cache, `34949d12` | None of 60 seeds catches either bug alone. Workers no longer keep pointers to their tails, so either rule suffices. | **Replaced.** It also requires that either rule suffices. `random_losses_catch_each_seeded_bug` catches the new `keep-cache-after-recovery`, and two scripted tests catch `keep-reset-images`. |
| `a_commit_that_has_reached_only_some_replicas_is_rolled_back_on_all` | 12 seeds, after 2 to 4 mirrors | 8 seeds, after 8 mirrors, `852bab9d` | The runs pass, but none catches the seeded bug. Of 12 seeds, 0, 0, 2, 6 and 5 catch it after 2, 3, 4, 6 and 8 mirrors. | Both sets of runs. One of the 20 must catch the bug. |
| `a_truncated_or_corrupted_image_gives_an_empty_server` | 600 seeds | 60, for version 2 only, `c1ba17de` | Nothing. On real files, 600 seeds took 68 s. | 600 seeds for each version on the simulated disk, and the 60 on real files. In version 3, a changed bit of a free slot must leave the state intact. |
| `the_largest_image_is_within_its_bound` | The size of a saved image with 1,048,576 retired ids | Deleted, `c1ba17de` | A server no longer saves an image at its stop. | **Replaced.** It bounds the size after checkpoints within 1%, restarts the server, and requires the regions and exactly the latest ids. It has no seeded bug. |
| `writes_wait_for_300_ms_unless_three_quarters_of_the_workers_have_rejoined` | Below 400 ms, and below 250 with 3 of 12 workers lost | Below 500 ms, with another rule, `bc03b8ab` | The wait was [400 ms](hot-range-ownership.md#across-epochs). It is 300 again. The rule of three quarters is gone. | The old limits with today's rule. `writes_wait_for_no_worker_that_has_held_no_range` has the old scenario, with 250 ms for both cases. |
| `the_senders_of_a_hot_leaf_do_not_read_all_doorbells` | 600 bytes, 10 and 18 round trips | 660, 13 and 24, `b313f950` | Nothing. The [expected failure](bug-closed-loop-insert-latency.md) on 12 seeds still fails on one. | The old form |
| `writers_that_are_2_s_apart_split_no_more_leaves` | 1.1 times the splits | 1.2 times, `ce01e181` | 1.125 times, by a [bug](bug-late-inserts-not-counted.md) | The old form, at 1.0 times |
| `up_keeps_the_memory_servers_of_a_stopped_pool_until_it_is_recovered` | It ignored the result of its first `recover`. | | Nothing | It checks the report and the exit status of each. |

## The second review

An independent, model-run review found these tests still weaker than their first forms.

| Test | What was weaker | Result of the strict form | Today's form |
| --- | --- | --- | --- |
| `a_failed_dump_keeps_the_previous_file` | `854d42af` also accepted the error of a snapshot. | A bug. A dump whose pool stopped before it started again advised `--no-snapshot`, which cannot help. It now reports a failed scan. | The old form. `a_dump_whose_pool_stops_before_its_restart_reports_a_failed_scan` forces that order. |
| `a_write_does_not_wait_for_the_copies_of_unrelated_rollbacks` | It counted the marks that had ever been set, and not those that the writes meet. | It passes. | More than 20 marks of the ended lease before the writes. Marks have replaced the lock words of the first form. |
| The searches of `search_quick_seeds` | They took the first 3,000 suitable seeds, and so went beyond seed 3,000. | They pass. | Only seeds below 3,000. A search that succeeds among fewer of those is no weaker. |
| The general seeds, for three bugs of durability | Only plans with a chosen fault had to catch them. | Seed 53 catches `reply-before-sync`, and seed 1448 `trust-old-image`, after 20 minutes of CPU time. Both pass without the bug. The search for `read-without-stamp` had caught nothing when it was stopped after 35 minutes on four busy threads, before seed 3,000. So that part may fail, and is not restored. | The old form for the first two, as `general_seeds_catch_an_old_image_and_a_reply_before_its_sync`, which CI ignores for its duration |
| `no_remembered_tail_or_forecast_leads_to_a_removed_leaf` | It does not catch `keep-reset-images` alone. | None of 60 seeds does. That is no bug, since a second rule protects the same writes. | `appends_across_a_recovery_catch_old_images_alone` is the old form, as an expected failure that CI ignores for its duration. |
| `a_truncated_or_corrupted_image_gives_an_empty_server` | Damage to a page had to be noticed in only 40 of 150 seeds. The test of version 2 did not check the incarnation. | It passes. | Each of the 600 seeds damages bytes in use, and must give an empty server. Free slots have a test of their own. Version 2 requires a new incarnation and epoch 0. |
| `the_largest_image_is_within_its_bound` | Its first bound was the room that a start required, and now it is a formula of the test. | It fails. After a million retired lease ids, the image outgrows what the start has allocated, as the manual says. To allocate that always would take up to 48 MiB more for each server, and 130 KiB for each slot. | `the_first_start_allocates_the_space_of_the_largest_image` is an expected failure. |
| `a_scan_overtakes_rolling_deletes` | It had been an expected failure. | It passes. | `b488fbd7` had restored its first form, and `a_scan_finds_the_oldest_entry_behind_rolling_deletes` requires all 24 seeds. |
| `count_absent_keys` in `large_values.rs` | `2b3c1b8f` waited for the readmission before the scan. | It passes. | The old form |
