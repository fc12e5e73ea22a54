# Reads of a tail whose commits are irregular

## Problem

On 200 and 12 machines an operation took 549 bytes, where the simulator counts about 420. Of them, 43 were the preload of the caches, and 88 were misdirected reads.
`read_relocated` counted 2.8% of the operations, against 0.5% in the simulator, whose holders commit at exact intervals.

All counts here are from a tenth of that load in the simulator: 200 workers, 4 servers, 30 depots and 1.2M operations per second, with one seed each. In the *irregular* runs, 4% of the messages
are up to 60 ms late. That gives 3.6% of relocated reads and 82 misdirected bytes, as on the machines. We logged the reads of each operation, and the slot in which each lookup found its key.

- **The top of a fast tail is sparse.** Senders are up to a pace apart, so the newest key is about 25 slots of key span above the height at which the entries would end without gaps. The old estimate covered that doubt with up to 14 slots.
- **A second read repeated the mistake of the first.** It trusted the same clock, which runs on while a commit is late. Four of ten second reads failed, and the third read the whole tail.
- **The first read of a second page missed in 45% of the cases.** Its cursor was in the tail one round trip ago. Reading the wrong node wastes 1,800 bytes.

## Each change

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The slot of a key is quadratic in its depth within the sparse part, and a lookup reads at most 3 slots on each side. Reads of the header of a tail share a verb. | Bytes, regular | 403 | 386 |
| Of that, reading the forecast once per second although a commit adds several leaves | Its bytes | 2.6 | 1.6 |
| A second read assumes that the tail is as the first has seen it. With a large error, a first read takes only the newest block. | Bytes of lookups near a tail, irregular | 92 | 66 |
| The same | Round trips of a lookup | 1.074 | 1.063 |
| A page in doubt reads only the header first, and no second read of a page guesses a leaf | Bytes, irregular | 429 | 399 |
| The same | Round trips and p99 of a page | 1.29, 101 ms | 1.38, 108 ms |

Together they take the irregular run from 445 bytes, which includes the first row, to 399.

The whole slow network at 3.5M has regular commits and few reads per tail, and gains little: 438 bytes against 451, with other changes in between. A lookup there takes 1.036 round trips
instead of 1.026, and the p99 of a page rose from 53 to 68 ms.

## What failed

| Option for a page in doubt | Bytes, irregular |
| --- | --- |
| Guess the leaf, and read both the tail and the leaf after a miss | 429 |
| Read the tail first, since a miss there proves the link | 431; 418 if the read ends at the last known block |
| Read the header first, and then both | 408 |

- **Three slots in place of the newest block** for a first read with a large error saved 0.01 round trips, for 12 bytes.
- **Sharing every read of a header** also merged the probes of the allocator, for no gain.

## The preload

The benchmark preloads its caches. With 3 billion entries that is 490 MB for each worker, and it ran through the first 25 s of the load, at 100 to 140 bytes per operation and 12 MB/s on the link of each holder.
A worker that has requests now delays each such read by 0.5 s while the frames of its link queue for 5 ms. That bounds the preload at 0.8 MB/s. Its own gain was not measured.

## What is left

With these and other changes, 200 and 24 machines took 399 bytes per operation at 15M instead of 514: 100 for lookups, 163 for scans, 50 misdirected, 46 for mailboxes and 35 for commits.

The floor of this format is about 290 bytes. An entry takes 26 bytes of a 120-byte slot for four, so a page of 50 entries is at least 1,700 bytes with its two partial slots, and a lookup is 128.
Those make 247 bytes per operation, less what hot tails share. An insert moves 27 to 37 bytes twice through a mailbox and about 33 to each replica, which adds about 40.
