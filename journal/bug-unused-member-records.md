# A member that failed before its first session made `recover` give up intact copies

**Found by.** A model-run review of the admissions. The simulator reproduced both cases. A model-run test on real processes lost 30% of the keys to the first, also when two evicted servers returned together.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| Two servers are added at once while shards have no backup. The chosen one fails before a session, and then a primary is lost. | `recover` refused, and listed ranges that an earlier former member had. | Each proposer recorded its candidate as unused, in the same word. The loser could write last, and the chosen server then counted as one that may have taken writes. | Whoever stores the chosen configuration writes that record. |
| A new member is evicted before a session, and is then reinstated. | It was never raised to the new epoch, so `recover` took it for unreachable. | A member that is two epochs behind needed a start record, which only a lease on it writes. | The record of an unused member suffices, since no write can be missing there. |

**Cost.** One word to each member when an admission is stored, in the frame of the configuration.

**Tests.** `the_unused_one_of_two_candidates_hides_no_earlier_replica` and `a_reinstated_member_that_no_session_has_used_is_raised`.
