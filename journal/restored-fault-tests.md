# Restoring the weakened fault tests

Fifteen fault tests had been relaxed, deleted or disabled, and nobody had checked that. This entry covers eleven of them, and a test that ignored a result. Each was first run in its old form. Three then showed a bug, which is fixed, and one needed a shorter wait. One more bug stays open.

| Test | Old form | Relaxed form, and its commit | What failed in the old form | Today's form |
| --- | --- | --- | --- | --- |
| `a_writer_finishes_the_copy_of_a_killed_copier` | No unknown outcome | 16 after the crash of a machine, `d8dfa40e` | Nothing. The [bug](bug-copy-lock-outlasts-drain.md) now needs a second command, and is open. | The old form, and an expected failure for that bug |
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

The searches for the other bugs of the log still use only seeds with at most four workers. A search that succeeds among fewer plans is no weaker.
