# Lookups on arrays

## Problem

Reads are 70% of the operations of the parcel mix, and their profile is flat: no function has more than a few percent. The goal was to halve their CPU time.
**It was not reached.** Lookups became about 30% cheaper, scans did not, and a mix of both gained 2 to 15% in noisy pairs.

A lookup passed through the table of pending requests, a queue of ids, a staging array, the queue of its server, a list of results and the queue of completions.
It also took a ticket and a confirmation, each with a reference count.

## Method

The old and the new build ran at the same time on the same three cores of a busy host, each with 2 workers and 3 memory servers, 10M entries and 300,000 ops/s.
Both had the profile `application` and frame pointers. Stacks of `perf record -e cpu-clock` were classified by function. The sharing of cores inflates every figure about twice,
so only the differences within a pair mean anything. The generator and the checker, which did not change, are the control.

The workloads were the built-in files with 86% lookups and 14% scans, all in the history, and 0.1% inserts. The parcel mix itself gave no usable pair: its holders
starved, forecasts were dropped, and most of the time went to corrections.

## Results

Nanoseconds per operation with the keys of the parcel mix. The new build also had the last variant of the copy of entries, which is described below and was dropped.

| Part | Before | After | A second pair, with a slower control |
| --- | --- | --- | --- |
| Submit and complete, for scans too | 247 | 106 | 247 to 112 |
| Route a lookup | 142 | 123 | 129 to 138 |
| Post it | 255 | 160 | 248 to 168 |
| Answer it, which now includes its completion | 116 | 152 | 111 to 196 |
| Scans, and lookups that need more than a block | 893 | 870 | 853 to 938 |
| All reads | 1,653 | 1,412 | 1,588 to 1,552 |
| Control | 729 | 729 | 702 to 784 |

| Other keys, one pair each | All reads | Control |
| --- | --- | --- |
| `poisson-timestamps` | 1,848 to 1,626 | 1,485 to 1,502 |
| `ycsb-c`, unchanged, 4M entries | 1,865 to 1,682 | 611 to 576 |
| `long-keys`, 4M entries | 5,043 to 4,835 | 2,430 to 2,497 |

The profile of `long-keys` showed two new costs: a copy of each key that had waited for its link, and cache misses on blocks that are a batch by themselves.
The key now moves and those blocks are prefetched. Neither fix was measured.

## Changes

| Change | Own gain, ns per operation |
| --- | --- |
| Lookups stay outside the table, and a worker no longer takes a completion in advance | About 100: submitting and completing, less the growth of answering |
| Consecutive reads for one server share a ticket and a confirmation | About 30: posting 204 to 174, before the change of the next row |
| Lookups move once instead of through `pop_front` | About 80: posting 174 to 160, and answering 218 to 152, in two different pairs |
| A read follows the fences toward its key instead of trying each slot | 7, which is within the noise |

The first version moved each lookup out of its queue as an `Option`. Its niche is a byte of the window, so the compiler copied the value in unaligned pieces,
and two stalled loads had a fifth of the samples of each loop.

A deadline per batch was the plan. A lookup keeps its own instead, because RESP backdates each request, and because the periodic check only has to attach the expired ones to the table.
Timeouts, cancellation and the end of a session thus keep one implementation.

A batch must end when any frame leaves. Its own frame can wait for longer than that of its witness, whose acceptance then says nothing about a lookup that begins later.
The seeded bug `reuse-earlier-confirmation` removes that condition, and gives a stale answer from an evicted primary.

## What failed

Expanding the entries of a page has a fifth of the time of emitting it. It zeroes the bytes, fills them, and lists the entries in a second loop.

| Variant | ns per operation |
| --- | --- |
| One loop that appends fixed-size chunks and truncates | 422 to 471 for all of emitting: worse |
| One loop of unchecked moves into the spare capacity | 94 to 119 for the copy, 420 to 444 for all of emitting: worse |

So the instructions are not the limit there. The stores to a newly allocated page probably are, which the zeroing overlaps better.

A page without any copy does not fit the API: `Entries` returns each key as one slice, and a block stores it without its prefix. Expanding on access would only move the work to the caller.

## What is left

- A page validates about 14 blocks, and their checksums have 30% of the time of emitting it. A cheaper checksum needs a new format.
- A page has two allocations and about 2.5 KB of cold memory. Reusing the buffers of dropped pages was not tried.
- Planning a scan and using its first read cost as much as emitting it. They copy routes and reads of several hundred bytes, and search the cache again for each further leaf.
- Routing was not changed. It was already grouped, but lookups now fill their groups.
- With `long-keys`, most reads waited for the window of their link, and were routed twice.
