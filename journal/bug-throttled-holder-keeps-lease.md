# A holder with a throttled link kept its lease and its leaf

**Found by** an independent, model-run test of the core on real processes.

**How it showed.** One `serve` held the tail of a run and read large values, and its link dropped to 0.03 to 0.5 MB/s. Every write of a healthy `serve` to that tail failed for 10 to 59 s, and nobody revoked the holder.

**Cause.** The [fix for full links](bug-full-links-revoke-holders.md) ended the path delay of a frame at each part of its reply, and at each notice that it was still arriving. Any trickle thus counted as a full link, whatever its rate.
The simulator delivers only whole replies, so no scenario showed that.

**Fix.** The bytes of a holder explain only the time that they take at 1 MiB/s, as the manual says. A notice ends the path delay only if it announces a write rate, as that of a log without room does. Parts of replies still renew the lease and clear a suspect.

| Longest outage of the healthy `serve`, in single runs of the `dev` profile on a busy host | Before, in the finder's runs | Now |
| --- | --- | --- |
| Replies limited to 30 KB/s, with reads of 60 KB | 15 to 59 s | 1.2 and 1.3 s |
| 20 KB/s in both directions, with inserts of 200 bytes | 3.6 to 9.6 s | 1.2 s |
| A kernel queue of 4 Mbit/s, with reads of 60 KB | 2.1 to 48 s, also at 1 Mbit/s | 1.1 s |
| Requests limited to 30 KB/s, with writes of 60 KB | Not measured | 10.7 s |

**Cost.** A healthy holder whose share of the links is below 1 MiB/s is revoked again, if its round trips are eight times those of a waiter. We did not repeat the overloads of 80 compute servers.

## Open

In the last row, the report of the holder waits behind the large writes that are already in its socket, while their bytes renew the lease. The waiter sees a prompt holder until then.
A second connection would carry the report, but needs a lease, and each new lease makes every worker list the table. A counter in the report would let the waiter notice that no frame runs, but also after the burst of a healthy holder.
We built neither. The simulator cannot show the case, since it delivers only whole frames.

**Test.** `the_path_delay_excludes_the_time_of_transfers_and_of_waits_for_the_log` had asserted the wrong rule for both kinds of trickle.
