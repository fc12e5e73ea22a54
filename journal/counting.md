# Counting and retention

## Problem

A depot's page shows how many parcels it has scanned in the last ten minutes. With 0.5.0 that count transferred 9 million rows to the client. Retention needed a list of the depots and one range delete for each.

## Options for a count

| Option | Assessment |
| --- | --- |
| Counts in inner nodes | Every insert would write its ancestors. Not built. |
| A reader of its own that sums the entry counts of blocks | It saves the copy of each entry within the worker, but still receives and validates every block. It would repeat the handling of left links, envelopes, lost ranges and admission. Not built. |
| **A task whose steps are pages of a scan** | It inherits all of that. The only change to the scan is that such a page skips the values in overflow nodes. |

One page after another would take a round trip for each 64 leaves. So the task cuts the range at the fences of a node at level 2, and reads the parts in parallel, with at most 65,536 entries in flight per worker. At first the parts of all counts waited for that room in one queue. A count of 1,000 keys then waited for 9,807 of the 10,300 verbs of four long ones, and most of 20 concurrent counts timed out. With at most 16 queued parts per count it still waited for 7,105. There is no queue now: each count reads as many parts as its equal share allows.

The estimate cuts the range level by level, and keeps 64 parts of each level, one from each stratum. It then counts its 64 parts exactly. Any set of cuts partitions the range, so a stale parent or a missing downlink adds variance but no bias.

`DBSIZE` is exact up to about a million keys and estimated beyond. Tools send it when they connect, and an exact answer would read the whole pool each time. An error would stop `redis-cli --bigkeys`.

## Measurements

One RESP server and three memory servers on 6 shared cores, without the redo log. The index has 4.5 million text keys in 300 depots, with values of 16 bytes. Times are medians of 9 calls from redis-py, in which a `GET` takes 0.11 ms.

| Keys in the range | `COUNTRANGE` | With `APPROX` |
| --- | --- | --- |
| 10 | 0.11 ms | 0.13 ms |
| 1,000 | 0.26 ms | 0.48 ms |
| 15,000 | 0.87 ms | 1.3 ms |
| 150,000 | 6.6 ms | 1.7 ms |
| 4,500,000 | 169 ms | 2.7 ms |
| 5,000 with values of 30 KB | 1.2 ms | |

The error of 200 estimates of the whole index was 0.4% at the median and 2.0% at most. With four threads, `farleaf scan --count` takes 98 ms, and a parallel scan that counts its pages 92 ms. So a count in the library is no faster than a scan of small values. It gains for large values and through RESP.

The first version read the lowest part of each round in pages of 512 entries, with two reads of inner nodes between them. It took 1.95 ms for 15,000 keys, on a busier machine.

## Trim

`trim` reads a page, deletes what has expired in its groups, and skips to the end of the last one. The first version sent one range delete for each group. That was the worst gap of all these features:

| Keys | Half of them expired: range deletes only | With deletes of single keys | One range delete of as many keys, in the two runs |
| --- | --- | --- | --- |
| 4.5 million in 300 groups | 0.82 s | 0.32 s | 1.14 s and 0.49 s |
| 1.2 million in 300,000 groups | 43.6 s | 1.4 s | 0.57 s and 0.26 s |

The last column shows that the machine was 2.2 times as fast in the second run, so the gain for small groups is about 14 times, and large groups are unchanged. Keys by parcel id form such small groups. Range deletes in one leaf run one after another, while deletes of single keys share a commit. Now only a group whose expired keys continue beyond the page gets a range delete.

A timestamp in milliseconds that is read as microseconds lies in 1970, so a wrong `--timestamp` would expire every key. The command therefore deletes nothing before September 2001.

Text can sort between two old timestamps without being one. The first command deleted a key that was written a second earlier as `2027-01-10 03:52:05`, since a space sorts before the `T` of the cutoff, and took the counter `12` for a time in 2008. For the text formats it now parses each key with `trim_if`, and deletes single keys. A range delete of each parsed page would be faster, but could take a key that was inserted after the read. On a busy machine, 1 million keys in 50 groups took 19 s instead of 1 s. The binary formats still use range deletes.
