# Bug: leases expired behind full links

**Found by** an independent, model-run test of the recovery from overloads, with 80 compute servers behind limited links. On 55b4b4f5, 316 of 321 ended leases had expired. The later code lost 5 in one run of the same test.

## Cause

Both sides took only a *complete* frame as a sign of life, and a full link needs a second or more for one.

| Side | What ended a healthy lease |
| --- | --- |
| Worker | A heartbeat was a frame like any other, so it waited for the reply to the frame in flight. |
| Server | Only the execution of a frame renewed a lease. None runs while it is incomplete, or while 256 KiB of replies are unsent. |
| Worker | A member was silent until a whole reply had arrived, however many of its bytes had. |
| Worker | Only the reply to a new ping cleared a suspect, and that ping waited behind the backlog. The suspect got no heartbeat meanwhile. |

## Fix

- A link that has sent nothing for 300 ms sends an empty frame ahead of its unsent ones. No count of frames includes it, since the removal of commit marks depends on those counts. No round trip does either, since a heartbeat just behind a
  long reply would look prompt to the read window.
- Any bytes renew a lease, also those that the server has no room to read.
- A part of a reply is progress, and any progress clears a suspect. While a frame arrives slowly, the server sends the notices that it already sent for a full log. Earlier releases accept them.
- **Heartbeats stop when the link has received nothing for 500 ms.** A worker whose replies are cut off would otherwise keep its lease until its silence timeout, which grows to 3 s.

A queue of any length now ends no lease while bytes flow, or while it grows by less than about 0.7 s between two heartbeats.

| Sessions lost in 7 s, in the simulator with four memory servers | Heartbeats wait | Now |
| --- | --- | --- |
| 16 workers, links of 1.5 MB/s, three rates | 2, 13 and 10 | 0, 2 and 0 |
| 48 workers, links of 2 MB/s, three rates | 2, 42 and 30 | 0, 0 and 0, but 31 at a fourth rate |

On real processes, that test lost a zone with links of 150 Mbit/s, so that the pool stayed overloaded for 30 to 35 s. These are single runs of the `dev` profile. None evicted a healthy server.

| Code | Expired leases | Revocations | Completed in the last 15 s |
| --- | --- | --- | --- |
| 920bc2b4 | 80 | 7 | 32% |
| With the first version of this fix and of that for [holders](bug-full-links-revoke-holders.md) | 0 | 0 | 59% |
| With both, and the [merge of backlogs](link-overloads.md) | 0 | 0 | 71% |
| The same with the redo log, and a smaller pool | 0 | 0 | 74% |

**Cost.** A cut of only the replies of one link, just after a stall, ends the lease up to 0.5 s later. A memory server whose link is very slow but steady is no longer evicted as silent, and is only avoided.

## What failed

- A heartbeat after 200 ms also fired on idle links, whose pings are up to 300 ms apart. Four unrelated scenarios then failed, one of them without any fault.
- Letting the next unsent frame leave instead was not built. It would add 256 KiB to a full link at each interval.
- A longer lease was not built, since a takeover needs the rest of the 2 s.

## Open

The remaining losses above are bursts that occupy the link of a server for a second at once. The simulator queues both directions of all connections in one unbounded queue, so the server then hears from nobody.
`a_burst_on_the_link_of_a_server_ends_no_session` is the expected failure.

**Tests.** `full_links.rs`, the heartbeats in `link.rs` and `confirmation.rs` of `farleaf-fabric`, and `a_frame_that_arrives_slowly_keeps_its_lease_and_gets_notices` and `heartbeats_keep_a_lease_while_unsent_replies_block_its_frames` on real sockets.
