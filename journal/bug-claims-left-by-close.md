# A client that closed after a change of the members left claims

`add_and_drain_lose_no_write` failed in 13 of 80 runs of an independent, model-run check of CI, and in 8 of 40 here. `check` found one or two nodes that an ended lease had claimed and nobody had settled.

A new epoch ends every lease as a crash would, and each worker recovers its own in its next session. `close` did not wait for that. If it came just after a change, the worker left during that recovery, or before it had joined again. The next worker would have settled the claims, so nothing was lost, but `close` promises to leave no such work.

A closing worker now joins again if a new epoch has ended its session, and waits until its earlier leases are settled. Each of the two steps is bounded by 3 s, and the second is skipped while a shard takes no write.

The test is `a_worker_that_closes_just_after_a_change_leaves_no_claim_of_its_earlier_leases`.
