# In a full pool, pipelined commands failed with a later SET of their key

**Found by** a model-run test of recorded histories. In `SET k new`, `DEL k`, `GET k` and a `SET k` of 64 KiB, the `DEL` got `OOM` and the `GET` got `TRYAGAIN`.

**Cause.** The waiting commands of a key run as one write, and all got its error.

**First fix.** After `PoolFull`, only the commands that store a value failed. A model's reading then found that this still refused a `SET` that would have fitted alone, or whose condition was false.

**Fix.** Only those fail whose value is at least as long as the refused one and whose condition is known to hold. The others run again, in their order. If none fails, the first runs alone, so each refusal
shortens the run. Running every `SET` alone would delay the replies by one refused allocation each.

A later model-run test saw `GET`s fail with a combined write in a pool that lacked a backup, which reports the same refusal as `NoBackup`. That cause is now treated alike, and so is a run of
deletes and lookups.

**Cost.** None outside a full pool. There, values of ascending length of which none fits take one refusal each.

**Tests.** `a_lookup_that_is_combined_with_a_refused_delete_runs_alone`, `a_full_pool_fails_no_delete_or_lookup_that_is_combined_with_a_refused_write`, `in_a_full_pool_only_writes_that_would_fail_alone_fail_and_the_rest_is_sequential` and
`a_full_pool_refuses_a_pipeline_of_equal_writes_on_one_key_twice_and_not_once_per_write`.
