# A dropped `bulk_load` overwrote later writes

**Found by** a model-run test of the library.

**Symptom.** The future of a load over 60,000 existing leaves was dropped. Of 100 writes that began three timeouts later, 3 to 25 were overwritten.

**Cause.** Dropping a future cancelled nothing, and each stored leaf restarts the timeout of a load.

**Fix.** The [cancellation of dropped futures](bug-abandoned-writes.md) covers loads. A load reads its entries from the pending request under the
lock of each leaf, so it stores none after that request has failed. It has no further cost.

**Test.** `a_dropped_load_does_not_overwrite_a_later_write`.
