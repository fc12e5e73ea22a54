# `SCAN` never ended beside a queue, and started again under `MSET`

**Found by** independent, model-run tests of reported faults and of batches.

**Symptom.** A queue of 1,000 keys gained 100 and lost 100 between two pages. After 4,000 calls the scan had not reached the keys behind the queue. A scan also started again under `MSET`, whose envelopes split a leaf and merge its parts.

**Cause.** The [cursor](scan-cursor.md) is only the pointer of a leaf. Each page continues into keys that are newer than the scan, and a freed leaf restarts it.

## Options

An ascending scan with bounded pages can pass a faster queue only by skipping new keys. Entries have no timestamps, so it must remember a range that it has seen empty. That takes two keys, and a cursor has no spare bit below 2^53. Only the last option was built.

| Option | Why not |
| --- | --- |
| Pages that grow, or have random sizes with a heavy tail | A page is limited to about 4,096 keys, so a longer and faster queue still wins. |
| Descending order | It fails on a descending queue, a freed leaf still restarts it, and the ascending order is documented. |
| The state in the pool | A read would take space. |
| Every cursor names a state in the memory of `serve` | The cursor would be valid on one server only. |
| An empty range that is stored under the cursor of a leaf | It is wrong. A later scan can have the same cursor, and would skip keys that are older than itself. |
| **The cursor of a leaf, with a state in `serve` that a scan can do without** | |

## Fix

A process keeps the position of each scan whose pages have all run there, so a freed leaf does not matter to it. With each page it also reads the last key of one more prefix of that position, as a hint. A position above that key shows a prefix that grows. The scan then reads the last key again, and jumps to the end of the prefix when it gets there.

Until that jump its cursors are random, so no other scan can use its empty range. They name allocation tables, so every release starts again if it does not know one. A scan that has changed its server gets no such cursor, or one behind a load balancer would start again at every growing prefix.

**Cost.** One more lookup per page from the second on, in parallel with the page, which replaces the read of the leaf of the cursor. The table takes up to 2 MiB per process.

**What remains.** A scan whose calls go to several servers behaves as before, and so does one that about 8,000 abandoned scans have evicted between two of its pages.

**Tests.** `a_scan_ends_beside_a_queue_of_constant_length`, `a_tracked_listing_passes_queues_that_advance_faster_than_its_pages`, `a_tracked_listing_repeats_no_key_after_the_leaf_of_its_cursor_is_reused` and `a_listing_skips_no_key_that_is_new_only_for_an_earlier_listing`. The random seeds whose worker count is a multiple of 3 track their listings.
