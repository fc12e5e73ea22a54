# The tables of snapshots were outside their limit on memory

**Found by** independent, model-run tests of limits and of batches, after a review had predicted it.

**Symptom.** With 32 snapshots and `--snapshot-memory 64MiB`, inserts grew each server of 7 GiB by 1.2 GiB.

**Cause.** Only copies counted. A write to unused space takes no copy, but an entry in the table of each snapshot.

**Fix.** A bitmap marks the written pages of each table, and those count. The thread that frees large copies frees the table too.

**Cost.** A snapshot reaches the limit sooner, by up to 1/64 of the primaries. Two tests of exact sizes and one of writes to zeros now expect the table as well.

**Test.** `snapshots.rs` of the memory server: `writes_to_unused_space_end_snapshots_whose_tables_exceed_the_limit`.
