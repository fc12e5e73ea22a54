# Checking real processes under faults

## Problem

The simulator runs the protocol, but not the TCP driver, the threads of a memory server, or the real
timeouts. A run on real processes must check about 200 million operations in 30 minutes, with no root
privileges, and must keep the history of a process that it kills.

## Decisions

**Key generations.** A key holds the second in which it was the tail of its depot, and an operation
reaches at most 8 s back. A generation's history is therefore complete about 9 s later. It is then
scanned, deleted, scanned again, checked and dropped. At 150,000 operations per second, one generation
took 0.6 to 0.9 s on one of four audit threads, and the largest process of a 10 s run had 720 MiB.
Keeping the whole history, at 150 bytes or more per operation, would need over 30 GB.

**Histories on a pipe.** A compute server writes each batch of invocations before it submits them. The
kernel keeps the content of a pipe when its writer is killed, so no shared memory or file is needed.

**A proxy, and `/proc`.** Packet filters need root. The pool stores one address per memory server, so a
proxy cannot tell compute servers apart by the port that they connect to. It finds the victim's
connections in `/proc/PID/fd` and `/proc/net/tcp` instead. One read of that table took 16 ms on an idle
machine, so the first design, a lookup per connection, would have stalled the survivors at the start of
each cut. The cut now lists the connections once before it begins, and again only for newer ones.

**Recovery times as clients see them.** "The first success after the fault" is too early, because other
shards keep answering. "The longest latency" is too early as well, because a write that fails and a later
one that blocks are one outage. The measure is the end of the chain of failed or slow operations. It
does not see a lock that no write needs, so the lock words are read as well.

## What failed

- **One bound on pending operations.** When writes stalled, they filled it, reads stopped too, and the
  timeline showed a total outage of 2.4 s. Reads and writes now have separate bounds.
- **Ages beyond the start of the run** were clamped to time 0, which put up to a sixth of the early
  operations on 12 keys. In a stall, far more than 16 writes overlapped on one key, and the checker
  reached its step limit in one of about 40 runs. That history stayed unproven. Ages are now bounded by
  the time since the start.
- **60 s for all repairs** was too short with `--max-node-entries 16`. After a combined fault, one marked
  merge remained in a tree of 556 inner nodes, and the sweep visits about ten of them per second. A
  longer timeout only hid that. [The faults entry](faults.md) has the cause and the fix.
