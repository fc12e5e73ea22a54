# The snapshots of read transactions stall all writes after a fault

**Found by** an independent, model-run test of the [batches that only read](read-only-batches.md), which create snapshots all the time beside busy writers.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A compute server is killed between the start and the confirmation of a snapshot. | A memory server resumed its writes only when all snapshots were confirmed. For the 10 s until that one expired, each later suspension took the full 200 ms. | A snapshot is awaited for 200 ms only. |
| One member has 150 ms of latency. | All members suspended their writes until that one had answered. | The avoided members start the snapshot first. |
| 64 workers at 10 ms of latency run such transactions. | Their brief snapshots reached the limit of 24, and a quarter of the `SNAPSHOT CREATE`s were refused. | A creation is repeated four times at the limit. |
| A firewall drops the idle connection for snapshots (found by reading, and shown with a proxy, which no test has). | Its call had no timeout, so the worker created no further snapshot. | The connections are opened again after about 1 s. |

**Cost.** With an avoided member, a creation takes one more round trip to the prompt ones. A transaction that needs a snapshot still waits for four round trips to that member.

**What stays open,** with an expected failure in `read_only_batches.rs`. Such a transaction waits for a slow member that has none of its keys, since the descent in a snapshot can need any member. It also timed out while all 32 snapshots were kept, until it got a [limit of its own](bug-read-only-batches-take-reserved-snapshots.md).

**Tests.** `a_creation_at_the_limit_succeeds_if_a_brief_snapshot_ends`, `a_snapshot_whose_creator_has_failed_prolongs_no_later_suspension` and `a_new_snapshot_suspends_no_prompt_member_while_it_waits_for_a_delayed_one`.
