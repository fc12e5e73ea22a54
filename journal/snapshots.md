# Snapshots

## Problem

In a parcel service on 0.5.0, 23 of 30 billing exports had wrong totals during corrections, and a dump restored with dangling keys. A scan reads each key at its own moment.

## Where the old versions live

Only the last option was built, so the figures of the others are estimates.

| Option | Cost |
| --- | --- |
| Versions in the leaves | A source of timestamps, and about 25% more memory at all times |
| Writers copy a leaf before its first change | Every commit path changes, and such a write moves 13 KB instead of 1. |
| A cut of the redo logs | No memory, but a read needs a replay elsewhere, and `--no-save` has no log. |
| **Copy-on-write in the memory servers** | One branch per write while no snapshot exists |

The unit of a copy is 512 bytes. An update changes one block of about 200 bytes, so pages of 4 KiB would take up to eight times the memory. Only primaries are preserved, and zeros take no copy, which
covers the new leaves of a growing pool.

## One moment on all servers

A marker in every frame, as in the algorithm of Chandy and Lamport, needs no pause. But it orders only what passes through the pool. A client that writes through one worker, and then through another,
could find the second write in a snapshot without the first. Without synchronized clocks, something must wait.

The first design made the suspension the proof: a second call succeeded only if the suspension of the first had not expired. It had to be exact, so every thread of a server had to check it under a lock.
Now the second call reports whether any preserved byte was written. The suspension is then a hint that each frame checks once, and an idle pool takes a snapshot at any distance.

The two calls use connections of their own. On the link of a session, a suspended write of the same worker would be ahead of the call that resumes it.

## Lifetime

A snapshot that ends with its lease would be simpler. But each step of `add`, of a readmission and of a drain ends all leases, so no long dump could finish during maintenance. A snapshot therefore has a random id and a
timeout of its own, and a read names that id. Any worker can read it, so a dump keeps its parallel threads.

A snapshot lives as long as its owner renews it. At first all users shared one limit of 32, so idle RESP connections, even read-only ones, could take all and make `dump` fail. A limit in each `serve` process would not add up
over a fleet, and an idle timeout would only shorten the outage. So a snapshot has a priority, which each memory server enforces. RESP snapshots are refused from 24 on. They also end first when the memory is exhausted,
since each snapshot has its own copies, and the oldest, which is often that of a dump, would otherwise be the largest.

A dump whose snapshot has ended could go on with plain reads. That would turn an error into a file that looks consistent and is not. A dump to a file starts again instead, and `--no-snapshot` is explicit.

## What failed

- **A full page went on to the next leaf,** and moved its cursor past the rest of the previous one. 8 of the first 300 seeds found the missing keys.

## Stalling servers

A creation takes four rounds, and each waits for the slowest member. With stalls of up to 110 ms on a third of the servers, it can thus exceed a timeout of 400 ms. Of the first 200,000 seeds, 101 have that timeout, such stalls of servers or workers,
many snapshots and no other permission to time out. We ran 90 of them, and one failed its check of progress for this reason. It is open. The first round could go, but it keeps a silent member from suspending all writes, and a request that waits
behind another creation of its worker would still time out.

## Checks

The history checker gives all reads of a snapshot the latest start of any write whose value it has. A snapshot with one write and without an earlier one then fails the check of that earlier key.
The seeds catch `snapshot-members-in-turn`, which omits the common moment, and `snapshot-without-anchor`. A scripted test catches `snapshot-of-marked-node`.
