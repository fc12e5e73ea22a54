# A write follows a stale route to a hot leaf 48 times

**Found by** a model-run review of the write path, and confirmed through RESP. At 10 ms of latency, `SET` of an uncontended key timed out eight times in a row.

**Cause.** The cached node had been reused as a leaf that another worker holds. The writer saw a busy lock and an invalid header, delegated, was declined, and used the same route again.

**Fix.** An operation that has been retried reads the parent if the header of its busy node is not valid. The first attempt is still delegated, since a hot leaf often has a torn header.

**Cost.** A read of the parent when a retried write meets a torn header. **Test.** `a_write_reads_the_parent_if_its_cached_node_has_become_a_hot_leaf`.
