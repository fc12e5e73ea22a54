# A cancelled batch of reads still read all of its large values

**Found by** a model-run search for memory that `serve` does not count.

**Effect.** One client repeatedly sent a transaction of 1,000 `GET`s of 65 KB, and closed its connection after 10 ms. With 10 ms of latency, `serve` grew by 645 and 695 MiB in 12 s, and a `GET` of a large value from another client then timed out.

**Cause.** The end of a request releases its reservation, but the lookups of a batch kept their positions in the queue for large values, and each read its value. Batches arrived faster than that queue advanced. A timeout has the same effect as a close.

**Fix.** A lookup of a batch checks at its turn that its request is still pending, as a single lookup, a page and a read of a snapshot already did. The same load now adds 32 and 36 MiB, and that `GET` takes 0.06 s. It costs nothing.

**Test.** `a_cancelled_batch_of_reads_reads_no_further_large_values`.
