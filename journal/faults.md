# Limiting what a fault costs

All figures are from `farleaf chaos` at 120,000 to 150,000 operations per second, on a machine whose
other work kept all 32 cores busy. They show differences, and are not the best that the system does.

## Unknown outcomes

A stall is detected after 600 ms or more. Until then, senders kept delegating to a stalled holder and
holders kept writing to a paused backup, and each of those writes had an unknown outcome.

Now a reply is *overdue* after 20 ms and 32 round trips. Writes for an overdue holder wait at their
sender, and no commit starts on an overdue server. The cost is one timestamp per delegated operation. A
saturated holder loses a few round trips in 32 at worst, and its throughput showed no change.

| Fault | Unknown outcomes before | After |
| --- | --- | --- |
| `link-cut` | 8,311 | 5 to 720 |
| `memory-pause` | 20,000 to 49,000 | 650 to 1,400 in most runs |
| `add-drain` | 23,256 in one run | 0 in 9 of 10 runs, 835 in one |

The first version sent the waiting writes after 3 s, so that a leaf without a backup could not block the
other leaves of its holder. In a pool without a reserve, that turned 42,000 known outcomes into unknown
ones. They now wait until they time out as not applied.

`add-drain` forced sessions to close after 300 ms, which a busy one often needs. The limit is now 1 s. It
costs nothing when all sessions close sooner.

## Merges that outlived their record

A merger records an intent on the parent that holds its marks. A split or a merge of that parent moved the
marks to a node that no record named, and after a crash only the sweep found them. An intent on the
marked child does not help, because the child is freed before the mark is removed. Instead, the worker that
moves marks records an intent on their new node and finishes their merges. That happens in 160 of 1,000
simulated seeds. The final check of `chaos` has a fixed limit of 60 s again.

## Rejoining after an eviction

The timers of a vote are multiples of the average round trip, which includes queueing under load. The
first voter slept up to 12 round trips between two counts, and the others noticed the new epoch only at
their next heartbeat, and then waited for the evicted server once more. The first voter now counts every
5 ms on average, and the others probe every 10 ms, both for the first 600 ms of a vote only. From the end
of the sessions to the new configuration took 70 to 350 ms before, and 60 to 130 ms after.

## Locks

`chaos` inferred free locks from the latency of writes. It now reads every lock word every 15 ms. The locks
of a killed compute server were free after 31 to 186 ms, and those of a paused or cut one after 0.9 to 1.4 s.

## Overload

Ten processes on four cores were offered 1.5 million operations per second, and completed 367,000. No
session was lost and the epoch stayed 1, at a p99 of 16 s.

With the shorter silence timeout of the [failover entry](failover.md), 28 processes on 8 cores were offered 6 million
operations per second of the parcel mix, and had completed 2.6 million at an offered 3.2. No session was lost and the
epoch stayed 1.

## Idle workers

An idle worker spends its time in the kernel, on frames and wake-ups. Heartbeats went from every 50 ms to
every 150 ms, and share one wake-up with the other periodic tasks. One read per 50 ms remains, and its reply
shows an ended lease. The sweep slows to one step per 800 ms while it finds nothing.

A wake-up costs 0.3 to 0.9 ms on this virtual machine, whatever it does. So the tick later went from 50 to 100 ms,
with a heartbeat every 200 ms, and the sweep backs off sooner after large steps. Three alternating runs of `bench
idle --memory-servers 12` gave 2.03 to 2.32% of a core before and 1.16 to 1.33% after. The longer tick alone gave
1.1 to 2.0% beside 1.5 to 2.4%. A busy worker looks for a planned change every 20 ms, so that it does not delay one.

## Retention

| Run | Passed through the pool | Used bytes | Leaked nodes |
| --- | --- | --- | --- |
| `bench --keep`, 80 s | 7.3 million entries, 10 times its capacity | 17 MiB throughout | 0 |
| `bench` with `rolling-deletes`, 80 s | The same | 19 to 22 MiB | 0 |
| `chaos`, 71 faults in 345 s | 8.3 times its capacity | At most 34 MiB, then 32 | 0 |
| `chaos --single-deletes`, 70 faults | 8.3 times its capacity | At most 32 MiB in both halves | 0 |

No answer was wrong. Each `chaos` run reported two writes that waited more than 2 s after a compute fault,
at a load average of up to 90, although the lock words were free within 1.4 s.
