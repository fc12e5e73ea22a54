# A stall of all memory servers ended every session

**Found by** an independent, model-run test that stops all memory servers for 5 s under load. No lease expired, since a server counts only its running time. But all 80 workers ended their sessions after 500 ms, and their writes in flight had an unknown outcome.
The new sessions did not delay the backlog: in the first 5 s after the stall the pool completed 125% of the offered rate, on links that were 96% busy and at 489 bytes per operation instead of 463.

## Cause

A worker that hears from no member cannot tell that from a cut of its replies. Its requests could then still renew its lease, so it closed its connections to keep the 2 s bound on locks.

## Fix

Where the session would have ended and no member has replied for 300 ms, the worker now *suspends* it: the engine polls none of its tasks, as if the worker were paused. Its heartbeats stop, so each server decides.
A running one ends the lease, and a stalled one does not. An earlier review had named three obstacles.

| Obstacle | Solution |
| --- | --- |
| A forced recovery relies on every session ending within 6 s of the loss of a member. | A suspended session uses no reply. It resumes only after every member has answered a new ping, and ends if one stays silent. |
| TCP retransmits rarely after a long cut. | The worker opens new connections meanwhile, and ends the session if a server that answers has no live lease of it. |
| `/ready` and the errors of requests follow the state of the session. | The engine reports the state of a worker without a lease. Requests time out as usual, and listings of fences are dropped. |

A longer timeout, up to those 6 s, would have been simpler, and would only have moved the limit.

In one run on real processes, all memory servers got `SIGSTOP` for 1 s and then for 5 s. Both `serve` processes lost their sessions each time before the change, and neither did after it. The stall of 1 s failed 2 writes before, and none now.
That of 5 s outlasts the timeout of RESP, so 6 writes failed in both runs. `/ready` answered 503 during each stall.

**Cost.** If only the replies of all links are cut off, the lease ends after 1.3 to 1.5 s instead of 0.7 to 1.1 s. After a cut, the writes in flight fail at their timeout or when the cut heals, and no longer within a second.
If one member stays silent after a stall, the worker waits up to 3 s for it before it ends its session and votes.

## What failed

- The first version missed the 2 s when the silence timeout had grown to 3 s. The pings of the monitors and of a suspicion renewed the lease until the suspension, after 1 s, so the locks were free after 2.08 s.
  Both now stop after 500 ms of silence, as the heartbeats do.
- `a_write_whose_request_is_held_for_800_ms_does_not_overwrite_a_later_write` requires that some write fails, and the cut alone no longer fails any. The test keeps those runs, and adds two that do fail writes:
  a reset ends the session at the former time, or the writes time out during the suspension.

## Open

A stall of all *disks* still ends the sessions. Each server answers reads for up to a second more, so a worker misses two failure domains while it still hears from others. A suspension in that state would have to abstain from votes,
and would change the handling of every partition. We did not build that. `a_stall_of_all_disks_ends_no_session` is the expected failure.

**Tests.** `a_stall_of_all_memory_servers_ends_no_session` was an expected failure. `full_links.rs` also has a stall of 20 s, a cut of all replies and a close during a suspension.
`a_suspended_session_does_not_resume_on_members_that_a_recovery_has_given_up` reads replaced values with the seeded bug `resume-at-first-reply`.
