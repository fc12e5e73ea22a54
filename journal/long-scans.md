# Long scans in the client

A page can only start after the last key of the page before it, so a scan with one page of read-ahead
runs on one worker. That worker was the limit: it was 70 to 100% busy, at 60 to 90 ns per entry, mostly
in copying and in decoding blocks.

The figures are for 10 million entries of 34 bytes on 12 in-process memory servers, on a 32-core
virtual machine with a load average of 25 to 60 from other work. They vary by a factor of two between
runs, so they show direction only.

## Parallel ranges

The client does not know the tree, but it does not need true boundaries. It extrapolates the keys of
the last page to cut the rest of the range into pieces of about one page, reads the first page of each
on different workers, and returns them in order. The pieces always partition the range, so a wrong
estimate gives an empty piece or one of several pages, and never a wrong answer. The step is the median
over nine parts of the page, so that one jump to the next depot does not inflate it.

| Variant | Ascending pages, million entries/s |
| --- | --- |
| One page of read-ahead | 7 to 11 |
| Parallel ranges, 1 thread | 7 to 13 |
| Parallel ranges, 4 threads | 9 to 24 |
| Parallel ranges, 8 threads | 8 to 35 |

With one thread, the gain is within the noise. The pieces were requested in batches, and the next batch
started when the last piece of the previous one was returned, so the workers were idle about half of the
time.

## A continuous pipeline

Each returned page now cuts one more piece from the rest of the range. The first profile of
`farleaf bench idle` then showed that its 8.5 million entries/s had never measured the scan alone: the
check of the benchmark took about 100 ns per entry on the thread that received the pages, because several
keys of its depot share a timestamp. Other threads now check the pages. This is both changes, in
one run each on 6 shared cores with 3 memory servers and 30 million entries:

| Variant | Ascending, million entries/s | Descending |
| --- | --- | --- |
| Before, 1 thread | 6.2 | 4.9 |
| `--threads 1` | 10.5 | 8.4 |
| `--threads 2` | 18.9 | 15.7 |
| `--threads 3` | 21.9 | 21.0 |

Version 0.1.0 gave 8.6 and 7.3 in one run with 10 million entries. With 3 threads the 6 cores are full, and half of their time is the check. A third of a worker's time is the
kernel waking the memory servers. More than 64 leaves in flight would amortize that, and delay other
operations by more, so it was not tried.

[Switched off alone](ablations.md), with 8 threads and 12 memory servers on 32 idle cores, in three runs:

| Variant | Ascending, million entries/s | Descending |
| --- | --- | --- |
| Both changes | 48, 57, 44 | 49, 69, 67 |
| Pieces requested in batches | 43, 43, 41 | 46, 42, 40 |
| One thread checks all pages | 16, 18, 17 | 17, 16, 14 |

## Cuts at the fences of the tree

`farleaf scan`, `dump` and `delete --all` used one worker. Four workers alone gained nothing on the parcel keys: most of
the 300 depots hold less than one page, so every extrapolated cut fell into the gap after a depot. Once a piece has been
too short, a scan now cuts at the fences between parents of leaves, of which one read returns a few hundred. Even keys and
overflow values keep the extrapolation, since a parent can then hold more than one page. `bulk_delete` uses the same fences.

Seconds for 10 million entries, with 4 memory servers on the same 6 cores of a busy machine:

| Command | One worker | Four workers | Against one worker again | Four workers and fences |
| --- | --- | --- | --- | --- |
| `scan --count` | 1.4, 1.5, 1.1 | 1.7, 1.9, 1.5 | 1.2, 0.92, 1.1 | 0.40, 0.36, 0.48 |
| `scan > /dev/null` | 1.8, 1.7, 1.4 | 1.7, 2.2, 1.7 | 1.3, 1.5, 1.7 | 0.49, 0.47, 0.61 |
| `dump`, to a file in memory | 2.0, 1.7, 1.7 | 2.0, 2.1, 1.7 | 1.5, 1.6, 2.4 | 0.77, 0.78, 0.83 |
| `delete --all` | | | 4.1, 3.6, 4.0 | 1.5, 1.5, 1.7 |

With 1 million entries the medians went from 0.16, 0.15, 0.17 and 0.43 s to 0.06, 0.09, 0.11 and 0.19 s. Four processes that each
deleted the whole range took 6.9 s in one run. `get`, `check` and `restore` are unchanged, at 0.02, 0.5 and 1.7 s.

## Descending scans with a cold cache

With 8 threads, descending scans at first stayed at 5 to 13 million entries/s and used twice the CPU per
entry. Each worker had cached only the parents of its own earlier pieces, and without a cached route a
descending scan followed left links, at one leaf per round trip. It now reads the parent when it needs
more than 256 entries. That change alone took a cold descending scan on one thread from between 2.9 and
3.5 million entries/s to between 5.3 and 7.0, and one on 8 threads from between 7 and 12 to between 16
and 32.

## Entry by entry

`SmallVec::from` copies a slice byte by byte, and `from_slice` uses `memcpy`. With the first, the
entry iterator stayed at 8 to 14 million entries/s on 8 threads. With the second it reached 20.
