# Nodes of self-validating blocks

The first half describes format 1, and the [second](#format-2-small-blocks-on-a-grid) the first form of the present one.
[Bytes per operation](bytes-per-operation.md) has its later changes.

## Problem

The transport moves 34 to 47 million 256-byte reads per second on 32 cores, but only 4 to 5 million
whole 4 KiB leaves. A lookup must read a small part of its leaf, and a commit must write one.

## Options

| Option | Why not, or what it costs |
| --- | --- |
| Hash buckets in the leaf | One exact read for any keys, but a 50-entry scan reads 1.4 whole leaves: about 560 bytes per operation of the mix. |
| 1 KiB leaves | Four times the cache, 1.5 GB at 3 billion entries, and no room for the largest keys. |
| A version word read before and after the bytes | Three verbs per lookup, and a crash between the writer's verbs leaves a torn node. |
| **Blocks with their own fences and checksum** | 36 of 256 bytes. A reader guesses the block by interpolation. |

Only the last was built. The other rows are arithmetic, and no other node size was measured.

## The trap

If one write moves a key from one block to another, a reader can see the new block and a later
reader the old one. We considered reading the lock word beside every block (a second verb for every
lookup), trusting only "present" from a partial read (whole leaves for every miss, and still wrong
for updates), and writing each change twice. The writer now complements the checksum of each block
whose range changes, 16 bytes on the wire each, before the write. Readers then have one rule, and no
notion of a whole image. This replaces the starting design's checksum over the whole node. The seeded
bug `keep-moved-blocks` removes the step, and the simulator catches it.

## Bytes per operation, step by step

Parcel mix, 18 compute servers, 40 million entries, 1.5 million ops/s, one run each on a busy machine,
with temporary counters at each read and write. Commits carry one or two inserts at this rate.

| Step | Total | Lookups | Scans | Commits |
| --- | --- | --- | --- | --- |
| First version | 835 | 196 | 399 | 146 |
| Remember the tail's fence, link and last block | 698 | 175 | 326 | 108 |
| Newest entries at the top of the tail | 803 | 227 | 249 | 254 |

The third step looks like a loss, and at this rate it is one. We kept it for slow networks. There an
insert takes longer than the age of a fifth of the lookups, so those look beyond the newest key. With
the last block at an unknown position each read the whole leaf: 234 bytes per operation in an
overloaded run, against 159 afterwards. A `next_unit` field in each block then made every shift
rewrite the node from its first block, so we removed the field. Gaps between blocks are now zero.

## What is left

Lookups cost 264 bytes each, of which 34 are the entry. The target of 400 bytes per operation needs
blocks of 128 bytes, whose headers would take a quarter of the pool, and newest-first scans that read
exactly their 50 entries.

# Format 2: small blocks on a grid

## Problem

The section above ends with the problem: a lookup moved 264 bytes for 34, a commit wrote whole blocks, and under Poisson timestamps
interpolation missed so often that lookups read two or three blocks.

## Design

| Change | Effect for 18-byte keys and 16-byte values |
| --- | --- |
| A node has its own number of slots | 26 of 152 bytes instead of 16 of 256. Four entries in 128 would need 34 bytes of the pool per entry when full. |
| The prefix of a leaf block is in its checksum only | 20 bytes of header instead of 36. A reader that is in the wrong block may not learn the direction. |
| Fences are on a grid of equal key spans, and full blocks pass entries to either side by an isotonic regression | A late insert changes one block and no fence. |
| The link and the geometry are in a header of 48 bytes | A reader follows a link for 56 bytes. |
| A write covers the used bytes of each changed block | No write spans the blocks between two scattered changes. |
| Random keys get emptier leaves | See below. |

We kept 64-bit checksums. With 48 bits a header would take one word.

## Counts

Bytes per operation in the simulator on the fast network, one seed each, mostly at 1 to 4 million operations per second. The write path and
the [forecasts](newest-keys.md) changed too, so the reads are the format's own gain only where the tails do not matter.

| Workload | Reads, 0.4.1 | Now | Lookup RT, 0.4.1 | Now | Pool bytes per entry, 0.4.1 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| `parcel-mix` | 434 | 336 | 1.03 | 1.02 | 70 | 69 |
| `poisson-timestamps` | 543 | 410 | 1.12 | 1.17 | 70 | 80 |
| `clustered-timestamps` | 1,603 | 797 | 1.21 | 1.28 | 72 | 72 |
| `late-arrivals` | 659 | 709 | 1.14 | 1.12 | 71 | 69 |
| `many-depots` | 2,299 | 446 | 1.12 | 1.06 | 72 | 82 |
| `small-depots` | 1,591 | 1,555 | 1.27 | 1.35 | 72 | 86 |
| `long-keys` | 2,850 | 2,609 | 1.12 | 1.31 | 395 | 446 |
| `large-values` | 3,843 | 3,720 | 1.10 | 1.14 | 1,709 | 1,504 |
| `ycsb-c`, hashed keys | 1,163 | 734 | 1.07 | 1.26 | 257 | 270 |
| `ycsb-e` | 7,495 | 7,117 | | | 257 | 269 |

Uneven keys pay in memory and in second round trips for their fewer bytes. The gain of `many-depots` is from cutting loads at the end of each
run: its lookups fell from 1,594 bytes to 187 by that alone, and its pool grew from 74 bytes to 82. A leaf that holds several runs is still read whole.

| Fill, on a quarter of the fast network | Bytes | Lookup RT | Pool bytes per entry |
| --- | --- | --- | --- |
| Even keys, **0.93** | 440 | 1.013 | 69.2 |
| 0.96 | 429 | 1.023 | 66.7 |
| 0.98 | 438 | 1.031 | 66.5 |
| Poisson, 0.70 | 541 | 1.087 | 91.6 |
| 0.76 | 525 | 1.126 | 84.3 |
| 0.82 | 527 | 1.178 | 78.1 |
| 0.88 | 540 | 1.242 | 74.3 |

Even keys stay at 0.93, since at 0.95 the lookups of the slow network exceeded 1.05 round trips. Random keys get 0.80, and 0.88 in leaves of
fewer than 64 entries: at 0.76 `ycsb-c` took 305 bytes per entry.

## What is left

- No fill reaches 450 bytes for Poisson timestamps. That needs quantiles in each downlink, which computed addresses do not have.
- A block that spans a carry of its keys has a shorter prefix and holds one entry less. For cells of 8 to 60 ms that is a large share of them.
- Keys of decimal digits interpolate badly in base 256, and we expect their leaves to be read whole. That was not counted.

## Loads and large scans

`farleaf bench --entries 40M --memory-servers 4 --compute-servers 6`, in alternating runs on 24 shared cores with a load average of 16 to 59. The new builds
had thin LTO, and 0.4.1 had fat LTO.

| Million entries per second | 0.4.1 | Format 2 |
| --- | --- | --- |
| Full scan, with the write path of 0.4.1 | 51, 52, 118, 104 | 51, 42, 124, 106 |
| Full scan, final | 92, 69, 36 | 114, 44, 65 |
| Load, final | 17, 17, 15 | 22, 11, 15 |
| One ascending scan (`bench idle --entries 10M`) | 20, 10, 20 | 30, 17, 32 |

The noise exceeds the differences. In between the full scan fell to 40 million. We suspected partial reads of parents and then the pace, and the cause was a
quadratic loop in the benchmark's own check of a page.
