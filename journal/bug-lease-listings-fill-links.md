# Bug: the listings of leases filled the links of a large fleet

**Found by** a model-run test of [1,600 workers on 200 machines](faults-with-1600-workers.md).

**Symptom.** Without a fault, leases and recovery moved 330 MB/s. After one eviction they moved over 1 GB/s for as long as the run lasted, which was half of what the links carried. Round trips reached 2 s, healthy leases expired, and no evicted server was readmitted.

## Causes

1. **Every change of a lease table had every worker list all of it.** With 1,600 workers and 12 members, one ended lease cost about 480 MB for each of its changes. That traffic delayed the heartbeats, which ended further leases.
2. **The read windows took the queue of the fleet for a constant delay.** A window accepts the delay that remains at its smallest size, and grows again. One worker of 1,600 never sees its own effect. Round trips rose from 330 ms to 1.2 s within 10 s after the copies had ended, which is when the windows begin to learn that delay again. Unused windows of 64 KiB also add up to 100 MB per server.

## Fixes

- A link lists a table of 100 rows or more whole only once. `ListLeaseChanges` then returns the rows that have changed. The server finds them by comparing each listing with the previous one, so no code that changes a lease needs to know. A worker uses the call if the first listing shows a server of level 5.
- Above a constant delay, and while unused, the windows of all workers share 32 MiB per server. That changes unused windows only from 512 workers on.

The run on 200 machines had both fixes, so it does not separate them. Apart, they gave this:

| Fix | Measurement | Before | After |
| --- | --- | --- | --- |
| Listings | 800 simulated workers, leases and recovery in the tenth second after a kill | 94 MB | 15 MB |
| Listings | The bytes that a status request costs each of 200 simulated workers | 11,436 | 93 |
| Windows | The longest queue in a model of one link, with 1,600 and 3,072 workers | 388 and 595 ms | 233 and 360 ms |

**Cost.** A worker keeps a second copy of each table, 40 bytes per lease and member. In a fleet of 1,600, a link whose delay has really grown gets a window of only 20 KiB.

## What failed

- The first version kept the earlier listing in the directory of leases. It gained little, since votes, drains and readiness list the tables too. The link now keeps it for all callers.
- The second version sent the rows of the known version again, because `Retain` changes a row and no version. A burst of joins is often first listed under one version, so those answers were nearly whole tables.
- The first test counted the reads of the sweep, which begins 10 s after the start of 200 workers.

## Tests that depend on their schedule

The run on 200 machines listed the changes of tables of any size. That altered a few bytes in small simulated pools too, and five of 1,092 tests then failed. With whole listings they passed. None of the five depends on the size of a listing, so each passes only in some schedules.

| Test | In the other schedule |
| --- | --- |
| `a_key_that_the_watermark_never_reaches_is_committed_within_half_of_its_timeout` | The write succeeded after 3.35 s of its 4 s. That is about twice the limit on its wait, which probably began again. |
| `a_successor_with_slow_links_hands_the_range_on_although_it_has_never_kept_up` | It missed its limit on the latency. |
| `the_backlog_of_a_holder_with_a_quarter_of_the_processor_follows_its_range` | The same |
| `an_addition_does_not_admit_a_very_slow_server_twice` | The server stayed a member after its first admission, and `add` succeeded. |
| `those_windows_grow_if_they_take_the_queues_for_base_delays` | The seeded bug stayed below the limit. |

Short tables are listed whole again, which costs them nothing. That restores the earlier schedules and **fixes none of these five.** The first is the known issue L18, with an expected failure over other seeds. In four traced seeds, that write left the watermark after 1.53 s and was declined 0.25 s later, probably while it waited for an echo. Its repetition began the wait again. The next two are cases of L10.

**Tests.** `a_brief_lease_costs_each_worker_less_than_one_table_of_leases`, `the_changes_since_any_listing_give_the_whole_lease_table` and `the_windows_of_the_largest_fleet_keep_no_queue_that_ends_leases`.
