# A slow compute server

## Problem

A worker with 600 ms of delay stalled the writers of its leaves for seconds. It already declined requests once it knew that it was
slow. But a split in progress needs 5 to 8 further steps. Afterwards its own inserts arrived below the leaves that holders keep, so it
locked those itself, and then their parents.

## Decision

1. A holder that is slow in two successive checks, with a delay above 250 ms, ends its session. That takes one step, and the others
   recover its locks. The writes that it had read and not answered have an unknown outcome.
2. A holder locks leaves on behalf of a slow sender. The holder decides this from the delay in the sender's status, so no flag has to
   outlive a session, and a worker that has no senders to compare itself with is covered too.
3. The write of a slow sender is not parked, which would block its key. It is declined with a request for an echo, and the leaf stays
   locked for four of its delays.

An absolute threshold alone was rejected: in an overload every worker would give up its leaves. Skipping locked allocation tables and
the turns of recovery proved unnecessary for the tests.

## Results

| Simulation | p99 of the others |
| --- | --- |
| 4 workers, 600 ms, inserts that start from 2 s on | Within twice the normal |
| 4 workers, paused for 80 of every 100 ms | Within twice the normal |
| 200 workers on the slow network, 600 ms, operations that end in the third second | 2.0 s against 0.2 to 0.3 s: the backlog ends there |
| The same, in the fourth second | Within twice the normal |
| 200 workers, paused for 80 of every 100 ms | 418 ms against 205 ms at first, and 195 against 213 with the rule below |

On real processes (3 memory and 5 compute servers on 8 shared cores, 400,000 operations per second, one process stopped for 80 of every
100 ms), the insert p99 of the others from 2 s on was 631 ms. Most links had no frame in flight when the process stopped, so it never
counted as slow. With the lateness of its timers as a second measure it was 69 ms, and with checks that span a whole period 7.9, 9.2
and 28 ms, against 2.8 and 3.5 ms without the fault. The host was busy, and lookups rose from between 1 and 2.6 ms to between 5.6 and 15 ms.
A delay of 600 ms was not measured on real processes, since the kernel had no `netem`.

In the last row of the table 80 ms is below eight times the median delay, so the worker stayed a holder. A factor of 3 would also catch a
holder whose processor is saturated by its own range, which no other worker would serve faster. Late timers tell the two apart, so for them the factor is 2.

With 200 workers and 600 ms of delay, the p99 of the third second was normal in two runs and 2.1 s in another, so the test still starts at 3 s.

A slow worker cannot overwrite a key that others write more often than once per round trip of its own. Its write times out.

## Open

With 26 compute servers at 5M ops/s, a process that was stopped for 80 of every 100 ms fell steadily behind. In both runs the whole pool fell to 0.7M ops/s
about 4 s later. The worker had found itself slow. One run counted 410 handoffs, 158,000 parked writes and 7,000 steps in which a worker was
[held back](lockstep.md). Since one late worker slows the others only a little, one run on a busy host completed 4.8M for the whole fault. Its p99 per second
was 5 to 74 ms from the third second on, and 150 to 390 ms before the fault.
