# Replies that wait for a redo log

## Problem

Release 0.5.0 saved memory only at a graceful stop, so `SIGKILL` of all memory servers lost every entry. The commit and membership protocols
already survived graceful stops of any servers in any order. So the aim was to make a crash equal to such a stop at an earlier verb, and to
change neither protocol. That needs a log in the order of the memory, and it needs that no client uses a result that the log may lose.

## When a reply leaves

A prototype ran the parcel mix on three memory servers of one thread, on five cores of a busy virtual machine with one shared disk. Latencies are p50/p99
in ms at 400,000 ops/s. Each figure is the median of four or five alternating runs, and the ranges of the saturation rates mostly overlap.

| Log | Replies | Lookup | Insert | Saturation, ops/s |
| --- | --- | --- | --- | --- |
| None | | 0.25/1.0 | 0.55/1.9 | 1.78M |
| Disk | Held until the sync | 1.1/5.6 | 2.9/12 | 1.45M |
| Disk | Provisional | 0.54/1.9 | 2.7/8.5 | 1.56M |
| 1.1 ms per sync | Held until the sync | 5.4/13 | 15/29 | |
| 1.1 ms per sync | Provisional | 1.1/4.0 | 8.5/16 | |

A link normally has one frame in flight, so a held reply delays every read behind it. Provisional replies won. Replies that ignored the log gave wrong
answers in 5 of 5 audits with `SIGKILL`.

The prototype still held control answers and rejections in the server, and its notices counted replies. Now every reply carries positions, and the
client does all the waiting. That removed the server's queue of held replies, its share of the output limit, and a rule that kept such a lease from expiring.

A server without a log pays a few branches per frame. Six alternating runs of `farleaf bench --entries 1M --rate 1500k --duration 3s --compute-servers 1 --memory-servers 3`,
overloaded on four cores of a busy machine, took a median of 3,484 ns of CPU time per operation before the change (3,253 to 4,964) and 3,476 ns after it (3,033 to 4,233).
That noise hides a cost of a few percent.

## Paths on which a change can escape

| Path | Handling |
| --- | --- |
| A mailbox, which is not logged | Its bytes get the position of their writer. Without that, 3 of 13 audits of the prototype failed. |
| A failed `CAS`, or a write of an equal word | It appends nothing, and depends on the last change of the word. |
| A slot that `Open` or `Release` zeroes | One position for the whole scratch region. The prototype had missed this path. |
| A lease table, a revocation, a list of starts | A control call depends on the whole log. Otherwise a start is recorded on the other members and then erased by a second crash, and the server is reset as an old image. |
| An answer from the memory of a holder | `confirm_lock` waits for a complete frame, which covers the previous commit. |
| The removal of a commit mark, and silence | The counters of a link count complete frames only. |
| A read of a backup, and the check of a mark | Their words are read as complete frames. Only the bytes of the node may come earlier. |
| A rejection, and the version of the lease table | They need no sync. A restart ends the lease too, and the version only causes a control call. |

## A log that has lost confirmed writes

With the last ten blocks of one log removed, the prototype gave wrong answers in 5 of 5 runs, and `status` was healthy. Each start now lists the position at
which it resumed, and workers record durable positions on other members.

| Option | Result |
| --- | --- |
| Record whenever the durable position advances | Not built. Each record advances the log of its witness, so an idle pool would sync for ever. |
| Record after a worker's own writes | Not built. A late record can replace a newer one for good, and a crashed writer records nothing. |
| One word per member, raised by `CAS` | Not built. A position and its start do not fit in a word, and a start slot is reused by other servers. |
| Every reply has the position of the last change of a node, and each worker records when that moves | Chosen. All workers converge on one value, and an idle pool writes nothing. |
| The same, and also when a lease is released | Added, because a client that exits within a tick had recorded nothing. The test read the old value without it. |

That left the last tick open, and this page claimed that closing it needs a third sync of every commit. It does not: [lost log suffixes](lost-log-suffixes.md) replaced the periodic records.

## What the simulator taught

- **A full log stayed full.** A checkpoint frees only the log before its start, so the log can be at its limit when the checkpoint ends. The simulated disk began checkpoints
  only after a new block, and 10 of 155 seeds never recovered. The fill level must trigger them.
- **The first seeds did not test mailboxes.** 1,500 seeds missed `mailbox-without-stamp`. The simulator's slots of 256 KiB have a short lock list, so their mailboxes began
  within the logged bytes. Seeds with a disk now use the production size. With that, and with disks that stall before they lose power, seed 150 caught it.
- **A checkpoint that ignored the log passed 1,500 seeds.** Probably the extra bytes are nearly always a whole commit under a durable lock, which recovery accepts. The rule
  belongs to the driver of the log, so its seeded bug `checkpoint-before-log` is in a test of the real threads, as is `store-outside-log-lock` for the order of the memory.
- **At first a server with a log tore no packet of a `WRITE`,** because a checkpoint between two torn steps would have kept half of it. With durability as the default,
  `chaos` and the audit then tore no write at all, and torn reads cannot show a new word to one read and an old one to the next. A torn packet is now logged whole before its first
  word is stored, and a checkpoint logs the rest of each torn packet again after its position.
