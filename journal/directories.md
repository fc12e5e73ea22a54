# Directories: the block of any key

## Problem

A reader found the block of a key by linear interpolation in base 256. Decimal digits use 10 of those 256 values, so the entries of a leaf lay in a few of its cells.
The leaf was then irregular, and was read whole: 3,900 bytes for a lookup of a decimal or ISO-8601 key, against 336 for a binary one.

## Options

Only the last was built. The other rows are reasoning about the same key sets.

| Option | Verdict |
| --- | --- |
| A mapping of the bytes that the keys use, per node | It fits digits, hex and base32. It does not fit words, paths or clusters, and ISO-8601 has a radix per position. The child word has no bit left to name it. |
| A few quantiles as fractions of the range | A leaf from `1999870` to `2000350` has all its keys within a millionth of either end, so 8 or 16 bits resolve nothing. |
| A blind trie of the bits that distinguish the blocks | About half the bytes, but it misdirects absent and new keys. |
| Cut leaves only at carries | Their sizes would be powers of ten. |
| Each reader learns the fences from its first whole read | No new format, but 200 workers never warm up on 26 million leaves. It is kept as the fallback. |
| **The fences of the blocks in the downlink, front-coded** | About 3 bytes per block. It is exact for any keys, and the leaf keeps its format. |

## Design

- A leaf whose entries are on average over 0.6 slots from their cells is spread evenly over its slots. It was packed densely before, where each insert moved the later blocks.
  Quantiles move little while a leaf fills from half to full, so a directory from its split stays useful.
- Each boundary is the shortest separator within a quarter of a block. That shortens the directory, and lengthens the prefixes of the blocks.
- The child word of an irregular leaf still has no geometry. Code that ignores the directory reads the whole leaf as before, and a leaf on a grid never looks for one.
- The end of a run gets a directory too, since a carry or a cluster looks the same. Its last fence bounds the entries, and newer keys take the path of a tail. A tail that is being appended to gets none.
- A new layout updates the downlink with the next commit of the parent, or after 200 ms. Shifts between blocks do not, and their readers take the adjacent slot.

## Result

Real processes with 150,000 inserted entries in 20 runs, and one run of each build. Wire bytes per operation, before and after:

| Keys | Lookup | Page of 50 | Overwrite |
| --- | --- | --- | --- |
| Binary, Poisson times | 336, 313 | 2,962, 2,529 | 1,252, 1,209 |
| Decimal | 3,910, 205 | 7,910, 2,317 | 3,874, 1,003 |
| ISO-8601 | 3,842, 265 | 7,764, 2,601 | 4,241, 1,178 |
| UUIDv7 | 2,160, 378 | 5,445, 3,341 | 3,707, 1,573 |
| ULID | 2,553, 266 | 5,810, 2,701 | 3,382, 1,210 |

The simulator with 30,000 entries (`key_distributions.rs`), for workers that have read no leaf. Each cell is after a load, and after inserts in the order of their events.

| Keys | Bytes of a lookup | Its round trips | Cache bytes per leaf |
| --- | --- | --- | --- |
| Binary, Poisson times | 282, 290 | 1.13, 1.12 | 28, 26 |
| Binary hashes | 331, 305 | 1.09, 1.10 | 16, 17 |
| Decimal | 209, 219 | 1.00, 1.00 | 97, 101 |
| Hex | 180, 330 | 1.00, 1.11 | 89, 82 |
| Base64 | 329, 376 | 1.08, 1.14 | 50, 34 |
| Words | 270, 491 | 1.00, 1.14 | 135, 119 |
| E-mail addresses | 392, 725 | 1.00, 1.20 | 142, 143 |
| Paths | 381, 557 | 1.08, 1.17 | 227, 165 |
| Binary clusters | 271, 345 | 1.06, 1.13 | 121, 90 |

Some binary workloads have irregular leaves too. Six simulated workers at 400,000 operations per second, before and after:

| Workload | Bytes per operation | Lookup round trips |
| --- | --- | --- |
| `parcel-mix` | 601, 604 | 1.021, 1.023 |
| `poisson-timestamps` | 766, 766 | 1.136, 1.134 |
| `late-arrivals` | 1,170, 999 | 1.065, 1.074 |
| `small-depots`, 8,000 depots | 2,486, 1,422 | 1.196, 1.163 |
| `many-depots`, 8,000 depots | 2,407, 2,258 | 1.079, 1.132 |
| `clustered-timestamps` | 1,004, 1,015 | 1.064, 1.067 |

## What is left

- Forecasts need linear coordinates, so a hot tail of text keys has none. It tried and failed to start one, and the attempts left 57 entries in a leaf of 99. A lookup of a recent key moves about 690 bytes, against 330 with a forecast.
- The first leaf of a descending run is irregular, and its inserts shift entries. They move 2 to 2.3 times the bytes of ascending ones. A dense layout from the high fence was not built.
- Text fences take 30 to 100 bytes of the cache even without their directory, since a segment resolves only 7 bytes after its prefix.
