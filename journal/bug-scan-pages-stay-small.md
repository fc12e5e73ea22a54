# The pages of a scan stayed small after large values

**Found by** a model-run test of the library. A parallel scan that began with values of 64 KiB read all later small entries in very short pages. No entry was wrong.

**Cause.** The number of entries per part was set only by a full page. A part that was sized for large values never filled one again.

**Fix.** That number grows to twice the length of a page that has less than a quarter of the usual bytes.

**Cost.** None measured.

**Test.** `the_pages_of_a_scan_grow_again_after_large_values`
