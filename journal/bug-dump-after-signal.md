# `dump` replaced the earlier backup after `SIGINT`

**Found by.** A model-run test of the operator's tools.

**How it showed.** An interrupted dump of an empty pool replaced a file of 1,000 entries, and the process then ended by the
signal.

**Cause.** The flag was read only after a page: never for an empty pool, and not after the `fsync`.

**Fix.** The file is synced, the flag is read, and only then is the file renamed. A dump that has been renamed exits with 0 in
spite of a later signal.

**Test.** `a_dump_that_is_cancelled_after_its_last_page_keeps_the_previous_file`
