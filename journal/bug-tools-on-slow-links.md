# `recover`, `check` and `restore` lost their lease on a slow link

**Found by.** A model-run test of backups saw one failure of `check`. Its reproduction found the others.

**How it showed.** With 20 Mbit/s shared by all memory servers, `check` ended with "no reply" or "the pool is changing its configuration". So did
`recover` with 12 servers, and it left the pool stopped. At 5 Mbit/s `restore` failed too.

**Cause.** These commands post megabytes at once, in frames of up to 512 KiB per link. A lease is renewed only by a frame, and a member counts as alive
only when a whole reply arrives, so both timeouts expired behind that queue.

| Attempt | Result |
| --- | --- |
| `check` adapts its number of tasks | It passed at 20 Mbit/s, and was removed with the fix. It does nothing for the copies and writes of `recover`. |
| A window of whole frames per link | No effect. One frame per link is too much already, and the simulator of that test sent every frame at once, whatever the link allowed. |
| A window in bytes per link and one for all links, with frames cut to fit | Chosen |

**Fix.** `recover`, `check`, `add`, `drain`, `dump` and `restore` enable flow control. A window starts at one packet, at most doubles per round trip, and
follows the bytes that add 100 ms to the shortest round trip. A link with no frame in flight may always send a packet. Verbs are cut at packet
boundaries only, so a failure leaves no new kind of state. The counts of frames ignore fragments, since shared reads and the commit log rely on them.

On loopback with a token bucket, all six commands finished at 20 Mbit/s with 4 and with 12 servers, and at 5 Mbit/s with 4.

A later report that `check` had become slower at 20 Mbit/s did not reproduce. All 18 runs finished at the rate of the link, in 7 to 15 s, with 4 and 12 servers, 1 to 32 threads, and queues of 50 ms to 2 s.

**Cost.** A few round trips per lease, and a copy of each frame that is cut. `add` took 6.4 s instead of 5.1 s at 20 Mbit/s. Compute servers do not use it.
One packet per member and thread must still pass within the silence timeout. At 2 Mbit/s with 12 servers, `recover`, `add`, `drain` and `dump` finished, but `check` with 20 threads
lost a member, and `restore` exceeded its `--timeout`. A link that suddenly gets five times slower can still end a command, which is safe to repeat.

**Tests.** `flow_control.rs` of `farleaf-fabric`, and `salvage/slow_links.rs`
