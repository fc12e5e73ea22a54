# Nodes of self-validating blocks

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
