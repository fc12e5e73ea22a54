# The image: a log ring and shadow-paged checkpoints in one file

## Problem

Release 0.5.0 saved a memory server only at a graceful stop, so `SIGKILL` to all servers lost the pool. The redo log needs a place on
disk, and checkpoints that let it be overwritten. A prototype wrote dirty pages in place and had no page checksums. Adding them is the hard part: a
crash tears a page or separates it from its checksum, and a start must tell that from damage.

## Page checksums that survive a crash

Only the last option was built. The others were rejected on paper.

| Option | Result |
| --- | --- |
| In place, and no check of the pages that the replay touches | A record repairs a few bytes of a page. Damage to the rest would go unnoticed, and lock words have no checksum of their own. |
| In place, with an old and a new checksum per page | A torn page matches neither. Checksums per sector fix that only if sectors are atomic. |
| In place, with the checksum as a log record that the replay verifies | The copy must be exact at that position, so it needs the lock of the log. |
| A double-write buffer | It doubles the bytes of a checkpoint, and the table of checksums needs it too. |
| Two slots for every page | It doubles the disk space. |
| Shadow paging with a few spare slots | Chosen. A page goes to a free slot, and one root write commits the pages and their checksums together. |

My first guess was that shadow paging needs twice the space too, or a limit on dirty pages. It needs neither. When the spare slots run out,
a checkpoint commits its new pages under the *old* replay position, which is valid because the replay is idempotent, and reuses the slots that this frees. Each such commit
rewrites the page table, 0.2% of the capacity, for at least 1.6% of it.

It has three more gains. A checkpoint waits for the log once per commit and not once per batch. Pages of zeros take no slot, so a `Reset` writes no page, and
a start reads only what is in use. And after the first start no directory changes and no descriptor is opened.

## One file

Separate files for the log, the pages and the checkpoint can be mismatched, and cannot be renamed together. One file keeps every name of 0.5.0:
`image` is still what an operator copies or removes, the conversion is one rename, and 0.5.0 finds its trailer and refuses the file instead of starting empty. The price is that the
log cannot have a disk of its own.

## Filling the ring

A write to an extent that `fallocate` has left unwritten also changes metadata. Filling 4 GiB with zeros would delay the first start by seconds, and a
background thread would race with the writer. So the writer extends the first block of each 256 KiB with zeros, in its first lap only. These are
interleaved writes of 16 KiB with `O_DIRECT` and `O_DSYNC` from a C program, on ext4 without a journal:

| Ring | p50 in µs, three runs |
| --- | --- |
| `fallocate` only | 213, 151, 130 |
| Filled by the writer | 140, 95, 78 |
| Filled beforehand | 133, 92, 76 |

`farleaf up` is ready after 0.07 s, as 0.5.0 was after 0.08 s. An idle server writes 16 KiB in 10 s.

## Speed

All figures are from four cores of a shared virtual machine with a load average of 30 to 70, whose one disk other programs also wrote to.

| A server of 2 GiB that is 85% full | Result |
| --- | --- |
| Sequential writes of 4 KiB, checkpoints included | 220 and 530 MB/s in two runs, with 0.8 checkpoint bytes per log byte |
| Random writes of 120 bytes | 115 and 120 MB/s, with 5 checkpoint bytes per log byte |
| Loading the pages | 1.9 GB/s after the sequential writes, and 1.3 GB/s after the random ones. `dd` read the file at 1.5 GB/s. |
| Reading the ring of 512 MiB and replaying 460 MB | 0.54 and 0.73 s. The reads do not overlap the replay. |
| The whole start | 1.4 and 2.2 s |

The first version wrote a checkpoint at a start whenever half of the ring was used, so that a server that fails at each start cannot fill the ring with its
start records. A busy server is often beyond half, and those starts took 2.3 and 4.7 s. The threshold is now seven eighths.

The parcel mix ran on three memory servers of one thread and two compute servers, with 2 million entries and more load than they could take.

| Alternating runs | Without the log, ops/s | With it | Ratio |
| --- | --- | --- | --- |
| First series | 614k, 572k, 448k | 537k, 450k, 295k | 0.87, 0.79, 0.66 |
| Second series, at a raised priority | 411k, 490k, 474k | 382k, 397k, 438k | 0.93, 0.81, 0.92 |

The log added about 0.5 µs of CPU time per operation in the memory servers: a good third each in the event loop and in the log writer, and an eighth in the
checkpoints. The writer's profile is flat. Most of it is the system call and the wake-ups of each block, so fewer and larger blocks are what is left to try. Buffers on huge pages
saved only 4 of 30 µs per block of 64 KiB, and were left out. At 400,000 ops/s the insert p99 was 21, 211 and 186 ms with the log and 11, 6 and 15 ms without, while single syncs of the
C program had a p99 of 4 to 10 ms. So these runs say little about latency, and the gain of pacing the checkpoints was not measured by itself.

## Checks

All file access is behind two traits. A seeded test runs the real start, log and checkpoint code on a disk that fails at a random call, and then drops, tears and garbles the unsynced writes and
undoes unsynced renames. Half of the seeds begin with an image of 0.5.0. The test detects the removal of the sync of pages, of blocks and roots, and of the directory, and a checkpoint that does not wait for the log.

A test with the real threads failed in 4 of 20 runs. The cause was in the simulated disk, whose durable write could mark the write of another thread as synced. It passed 100 runs after the fix.

On a loop device that was filled to its last block, a server wrote a checkpoint and resumed after `SIGKILL`. With that file system frozen, the pool evicted the server, took writes, and readmitted it after the thaw.
