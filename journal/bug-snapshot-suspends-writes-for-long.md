# The snapshots of read transactions stall all writes after a fault

**Found by** an independent, model-run test of the [batches that only read](read-only-batches.md), which create snapshots all the time beside busy writers.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A compute server is killed between the start and the confirmation of a snapshot. | A memory server resumed its writes only when all snapshots were confirmed. For the 10 s until that one expired, each later suspension took the full 200 ms. | A snapshot is awaited for 200 ms only. |
| One member has 150 ms of latency. | All members suspended their writes until that one had answered. | The avoided members start the snapshot first. |

**Cost.** With an avoided member, a creation takes one more round trip to the prompt ones. A transaction that needs a snapshot still waits for four round trips to that member.

**Tests.** `a_snapshot_whose_creator_has_failed_prolongs_no_later_suspension` and `a_new_snapshot_suspends_no_prompt_member_while_it_waits_for_a_delayed_one`.
