# Tests on real time failed intermittently

**Found by** loops of the test programs on a busy host, most of them with pauses of all processes of a test of 20 to 700 ms.

| Test | How it failed | Cause | Fix |
| --- | --- | --- | --- |
| `a_full_pool_fails_no_delete_or_lookup_that_is_combined_with_a_refused_write` | The last `SET` succeeded, in 2 of 394 runs, one of them without a pause. | Unpadded decimal keys left half-filled leaves. The sweep merged them after the refusal, and so freed up to five nodes. | The keys ascend. |
| `servers_that_all_panic_save_their_memory` | A server kept running. | Nothing makes a `get` with a timeout of 1 s open a lease at every server, and only that causes the panic. | The test then requests a lease from each server that still runs. |
| `a_pipeline_gives_the_replies_of_sequential_execution` | A `RANGE` returned a part of its entries and a cursor. | A page ends after a quarter of the timeout, by design. | From that time on, the test accepts a prefix with the cursor of its last key. |
| `a_prompt_half_close_during_a_short_pause_cancels_nothing` | The `SET` was cancelled. | The test measured only the time between its signals. An adjacent pause of the host extends that to the 500 ms at which the server cancels. | It measures the whole round, which takes 300 to 330 ms. |
| `bench_reports_checked_answers_as_json` | The bytes by purpose were 5.3% below the total. | A read gets its purpose when it is posted, and its reply counts when it arrives. After a stall, many are in flight at the end of the warm-up. | The run has no warm-up. |
| `replies_behind_a_range_delete_block_no_other_connection` | A `GET` timed out after 2 s. | Its key was in the [leaf before the deleted range](bug-lookup-beside-range-delete.md). | The fixture has other entries there. The slowest `GET` fell from 1.2 s to 0.16 s. |

The tests of the full pool, the half-close and the held replies still fail when the fix that each one covers is disabled.

**Failed attempts.** For the full pool, we suspected the worker's spare nodes, a merge after the `DEL`, and a refused split. Nodes kept becoming free with a remedy for each.

**Not a bug.** `SIGSTOP` makes a receive with a timeout fail with `EINTR`, which the `redis` crate does not retry. A pause of the host does not.

Failures from the contention among tests have [another fix](bug-test-process-blocks-poll.md#the-other-tests).

## A later one

`a_closing_worker_finishes_a_range_delete_that_takes_longer_than_two_timeouts` failed on a fast host, because its delete of 1,000 entries took 1.995 s and its set-up required 2 s.
The test now doubles the range until the delete takes that long, and checks every attempt.
