# One thread of `serve` took four times its memory bound

**Found by** a model-run test of the RESP server, with values of 64 KiB.

| Trigger | Cause | Fix | Added memory before | After |
| --- | --- | --- | --- | --- |
| 8 clients with 128 pages each, after an empty page | A page had reserved 42 KB and took 1 MiB. The worker built all pages before the server could shorten one. | A worker reads at most 8 MiB of large values at one time. That covers lookups too. | 1,025 MiB | 164 to 196 |
| 16 clients with one `MGET` of 64 MB each | The reply was copied through three buffers that each doubled. | It is kept in chunks, which move to the socket one by one. | 850 MiB | 236 to 251 |

With only those fixes the `MGET`s still added 322 and 338 MiB. Incomplete replies fill the budget, and the largest must then exceed it by up to 64 MiB. The budget now leaves
room for that, and for the reads in flight.

A byte limit in each scan request would also save the reads of the entries that are dropped. It would change a public type, and not cover lookups.

**Cost.** Requests, results and replies of a thread share 160 MiB instead of 256, so it has about 600 pages of 50 entries in flight instead of 1,000. A worker reads at most 8 MiB of
large values per round trip. On a busy host, up to 3% of those pages timed out with 8 clients, and 41% with 16.

**Test.** `pages_and_multi_gets_of_large_values_stay_within_the_memory_bound`.

## Pipelines of large requests

A later model-run test sent pipelines of `DEL`s of 15,000 keys of 256 bytes. A thread added up to 335 MiB while it counted 121. With the C library's allocator the two figures differed by 13 MiB. Input buffers of up to
32 MiB grew by copying, and mimalloc, which [returns no memory](read-path.md), found no use for most of the earlier copies.

| Change | Added MiB, 12 clients | 60 clients |
| --- | --- | --- |
| None | 119 to 335 | 293 |
| Only sizes that are powers of two | 223 to 272 | |
| Input that is received ahead waits in chunks of 64 KiB, and the buffer holds about one request | 139 to 224 | 245 to 271 |
| Also, a buffer of 1 MiB or more counts with the one that it replaced, and a write with its key | 119 to 183 | 195 to 210 |

**Cost.** Input that is received ahead is copied twice more. A third fewer large requests fit into the budget: with 40 such clients, 65% of the `DEL`s failed instead of 33%.

**Test.** `pipelines_of_large_deletes_stay_within_the_memory_bound`.

## Freed memory

With 16 clients that repeat an `MGET` of 62 MiB, 2 of 23 runs still added 278 and 284 MiB. Since such reads [run one at a time](bug-large-mget-exceeds-timeout.md#large-reads) they add 98 to 146 MiB.
But 1,000 clients that read their replies slowly still exceeded the bound, while the thread counted at most 222 MiB. The rest was freed memory that mimalloc kept and did not reuse.

| Change, each by itself | Added MiB |
| --- | --- |
| None | 257 to 303 |
| The C library's allocator, in one run | 238 |
| Chunks of 56 KiB, on the wrong guess that a page of mimalloc holds only seven of 64 KiB | 277 to 313 |
| One size for all large frame buffers | 260 to 285 |
| A budget of 128 MiB instead of 160 | 243 to 279 |
| Freed memory returns to the kernel after 1 s, in units of 2 MiB | 253 to 304 |
| The same after 100 ms | 252 to 259 |
| After 100 ms, in any unit. Chosen, for `serve` only. | 241 to 271 |

A sequence of large `MGET`s, pages, `DEL`s and `GET`s added 276 to 310 MiB before, and 239 to 246 after.

**What remains.** Memory that was freed within the last 100 ms is not counted. Of 16 runs with 1,000 clients, two added 270 and 271 MiB, where the bound with those connections is 267 without the cache. A later attempt did not reproduce that: 15 runs added 224 to 256 MiB, and three of those gave the purging thread the lowest priority. So a purge on the thread that closes the connections was not built. That search found [another excess](bug-cancelled-batch-reads-values.md).

**Cost.** Half of the heap is no longer on huge pages. In four alternating pairs of runs on a busy host, the CPU time of `serve` changed by -18, +5, 0 and +12% for `GET`, by -7, +8, +9 and +21% for `SET`, and
by -15, +41, +6 and +13% for `RANGE`. The RESP figures of the benchmarks are from before this change.

**Only after large buffers.** Purging all the time also caused about 600 page faults per second in a thread of the parcel mix, which never comes near the bound. `serve` now purges every 50 ms, from its main thread, for 2 s after a
thread has held a quarter of its budget. In three simultaneous pairs of runs on a busy host, a server without any purge had 1 to 12% less CPU time, 480 page faults instead of 5,800 to 10,000, and 80 to 88% of its memory on huge pages instead of 40 to 49%.
`MIMALLOC_MINIMAL_PURGE_SIZE=2048` kept no more huge pages. The signal leaves out the reservations of running reads, which are far larger than their results.

**Test.** `the_memory_of_a_large_reply_returns_to_the_kernel`. The peak with 1,000 clients varies too much for a test, also for an expected failure.
