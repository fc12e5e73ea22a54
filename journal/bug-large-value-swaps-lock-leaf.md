# Concurrent swaps of one large value locked its leaf for 8 s

**Found by.** A model-run test of the library.

**How it showed.** During 3,000 `compare_and_swap` calls on a value of 2,000 bytes, a `put` of the adjacent key timed out.

**Cause.** The batch read the value once per operation, in series and under the lock.

**Fix.** A batch reads each large value that it needs once, and all at once. A value that the batch itself has written is not
read.

**Cost.** One more pass over the operations of each batch.

**Test.** `concurrent_swaps_of_a_large_value_read_it_once_per_commit`: 1,025 round trips before the fix.
