# In a full pool, a pipelined DEL or GET failed with a later SET of its key

**Found by** a model-run test of recorded histories. In `SET k new`, `DEL k`, `GET k` and a `SET k` of 64 KiB, the `DEL` got `OOM` and the `GET` got `TRYAGAIN`.

**Cause.** The waiting commands of a key run as one write, and all got its error.

**Fix.** After `PoolFull`, only the commands that store a value fail, and the others run in their order. Running each `SET` alone too would delay the replies by one refused allocation each.

**Cost.** None outside a full pool. A small `SET` that is combined with a refused one still gets `OOM`.

**Tests.** `a_full_pool_fails_no_delete_or_lookup_that_is_combined_with_a_refused_write` and `in_a_full_pool_only_writes_of_values_fail_and_the_rest_is_sequential`.
