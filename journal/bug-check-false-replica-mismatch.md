# `check` reported replica mismatches in a healthy pool

**Found by** a model-run test of the operator's tools. Commit b4c00d9 has it too.

**How it showed.** A client alternated keys between two values, and `check` had unequal round trips to the members. With a period that matched them, 25 of 37 checks failed. With 1 to 3 ms, 1 of 125 did.

**Cause.** A node has no version. The check read A from the primary, B twice from the backup, and A again from the unlocked primary, and concluded that no commit had run. All three rounds had the same evidence.

**Fix.** In each round, both replicas must also be unchanged and unlocked in 24 reads at random times, whose span exceeds the round trips. A real mismatch always passes that.
A writer cannot follow those times, so a false report is very improbable. To exclude it, the check would have to lock the node, and it writes nothing.

**Cost.** A node whose replicas really differ takes about 600 KB of further reads.

**Test.** `values_that_alternate_in_step_with_the_round_trips_are_no_replica_mismatch`.
