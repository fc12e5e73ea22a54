# Graceful restarts and old images

## Problem

On 0.4.1 a restarted memory server was empty. `SIGTERM` to one server after another, waiting only for each port, lost the
pool. Saving the memory is easy. The hard part is that a file can come back after later writes, with the right incarnation
and the right epoch, and the server cannot tell, since it does not interpret its bytes.

## Detecting an old image

| Option | Result |
| --- | --- |
| Remove the image when it is loaded | Kept, for crashes. It does nothing against a copy or a volume snapshot. |
| A counter of starts | Not built. Two starts from one image reach the same count. |
| A new configuration for each resumed server | Not built. After a restart of all servers, the acceptors of that ballot are themselves unverified, and a replayed image forgets its promises. |
| The server lists random start ids. Workers record the latest on all members before they vote or write. | Chosen. It adds no epoch. A join reads one word per member from each member, within a round trip that it already had, and takes one more after a restart. |

A mismatch fails only the attempt, because the list can be older than the record when a server restarts twice. The worker
remembers the record, and the next attempt compares it with a new list. The same memory lets running workers refuse a pool
whose servers were all restored from copies.

The first version verified only members on which the lease was open. An old image in an older epoch then stayed `joining`
in `status` for good, and its lost shards were not counted. Every member that answers is now verified.

A server in epoch 0 saves nothing. Otherwise a restart would keep the claim of an unfinished `init`, and an image from before
`init` would pass as a member that only lags.

## Readiness

The server cannot compute it, so workers set a flag that ends with their lease. A quick restart can overlap a vote
against the same server. If it became ready then, the eviction and the next restart would be two losses, so the
flag waits until no lease reports a suspect.

## Speed of the save

On a shared 32-core virtual machine with ext4, under other load. The variants wrote 2 GiB in blocks of 1 MiB from a script, three times each, after 7 s
of rest in which the hypervisor probably takes free pages back.

| Variant | GB/s |
| --- | --- |
| `O_DIRECT`, 8 threads | 1.2 to 1.5 |
| Page cache, 2 threads, writeback started after each block | 0.4 to 1.5 |
| The same, and the block 128 MiB behind is dropped from the cache | 3.1 to 4.0 |

| Server with 4 GiB of nonzero pages | Seconds |
| --- | --- |
| 8 threads, repeated saves | 2.3 to 3.7 |
| 2 threads, repeated saves | 1.5 to 3.3 |
| Either, the first save of a series | 6.5 to 13.5 |
| 2 threads and dropped pages, the first save | 1.7, 1.8, 1.8 |
| `dd bs=1M conv=fsync` between those three | 2.0, 5.3, 1.9 |
| Load without the page cache, one run | 1.9 |

I first blamed the slow first save on a thinly provisioned disk. Reusing the pages of the cache removed it.

## Checks

Seeds 0 to 11,999 passed with graceful restarts and old images among their faults. Two runs of `chaos`, with 67 faults of
which 56 were of the four new kinds, and 10.7 million operations, had no violation.

## Open

- A rolling restart that does not wait for `/ready` evicts several servers before the first is readmitted. Nothing is lost,
  but in `chaos` writes stalled for up to 5 s, and some failed with `PoolFull` while shards had no room for a backup.
- An evicted server's image is exact for each shard whose new backup never completed. If the other copy is then killed,
  `recover` does not use that image: the server may have been evicted because the image was old.

## A panic saves too

All servers get the same control calls and run on the same kernel, so one bug or one refused system call can make all of them panic within a
millisecond. With `panic = "abort"` that lost the pool. It was reproduced by restarting three servers under a seccomp filter that fails
`MADV_DONTNEED`: each loaded and removed its image, and panicked at the first `Open`.

| Option | Result |
| --- | --- |
| Handle each `expect` | Covers the known system calls, and no future bug. |
| Keep `abort`, and save from the panic hook | The panicking thread keeps its locks. In a control call that is the lock that the save needs. |
| Keep the regions in a `memfd` of a supervising process | Would also survive `SIGSEGV` and a failed allocation. It needs a second process, and shared memory often has no huge pages. Not built. |
| Unwind, raise `SIGTERM`, and clear the poisoned locks for the save | Chosen. Every other command aborts in its panic hook, as before. |

Unwinding costs 1.2 to 2.6% of CPU time: six pairs of release builds of the simulator on the parcel mix, each pair interleaved on one core.
It was not measured on real processes. [Other common causes](bug-servers-end-without-image.md) have their own entry.
