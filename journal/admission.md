# One admission control

The limits of this entry no longer follow the slowest link: see [flow control](flow-control.md).

## Problem

0.4.1 limited its work by slices of 256 reads and 4 to 16 commits, a deferral of reads and one of commits for each
link, a congestion window, a delay of writes at the start of a session, and a pause of the mailbox. Each had been added
for one benchmark. Together they capped scattered writes at 4 commits per slice, and an overload still collapsed.

## Decision

`Admission` has all limits, and they follow one signal: the queueing delay of the slowest link.

| Limit | Value | Reason |
| --- | --- | --- |
| Running reads | 48 s divided by the delay, at most 4,096, and less [above 30 ms](overload-control.md); a scan counts by its limit | All running reads end up at the slowest server. With 200 workers and a link of 0.15 GB/s, the first bound alone settles at about 150 ms, by calculation. |
| Lock attempts | An eighth of that | Each reads a node. |
| Running writes | 16,384 | A write to a hot leaf costs less the more of them run, and more when it is late. |

A request that exceeds a limit waits before it has been routed. The sections of [overload.md](overload.md),
[congestion.md](congestion.md) and [failover.md](failover.md) on the removed mechanisms describe 0.4. Of those mechanisms only
the reclaim of tails remains, because a scenario still fails without it.

They were removed together with the rounds that they were built on, so none has an ablation on the new design.
