# Open: `recover` could lead to old values without an accepted loss

**Found by** a model-run test of restarts and recovery on real processes. The second case was known from a review.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Of two members, `recover` gave up the silent one without `--force`. That one later served old values. | The test for a single survivor applied from three members on. | It needs `--force` whenever the silent members could pass for a pool: one of two, or any two. The refusal says to remove their images. |
| `recover --force` on a survivor that had been evicted served 70 to 78% of the keys with old values. | One option both gave up servers and trusted a single survivor. | A single survivor of three or more needs `--accept-loss`. |

**Why the rest cannot be fixed.**

- *Telling an evicted survivor from a current one.* A server is evicted while it is unreachable, so nothing is written to it. Its bytes are the same whether
  the others went on or failed at once, and their records are gone. Only the operator can decide.
- *Fencing abandoned servers.* Two servers that cannot reach the third must evict it and go on, which is the promise for one loss. They see the same when
  an operator has recovered the third behind a partition. The two pools [stop when they meet](bug-newer-server-reset.md).
  That takes all members but one, at least two, of which one has not restarted since all members last answered together.
- *Abandoned servers that had already chosen to evict the survivor.* They are a complete pool, and the survivor was the stale one. This is the first case, seen from the other side.

Abandoned servers that have all restarted [are refused](bug-second-pool-beside-empty-server.md), even beside an empty server. A process also took *any* unknown server for an empty one, even a later member of
the recovered pool that had only answered 20 ms after the others. It now follows the epoch of such a server at any address that it knows, before it votes.

**Cost.** After the loss of two of three servers, the pool cannot serve the surviving keys while the lost ranges still fail. The refusal lists those ranges, and
`--accept-loss` makes them empty. `RecoveryRisk` has two more variants.

**Tests.** `scenarios/salvage/old_data.rs`: `one_of_two_members_is_given_up_only_by_force`, `a_single_survivor_serves_only_after_an_accepted_loss`,
`abandoned_servers_serve_nothing_while_a_later_member_answers_late`, and the expected failure `the_servers_that_a_recovery_abandons_take_no_write`.
