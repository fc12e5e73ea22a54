# Transactions that only read fill the pool

**Found by** two independent, model-run tests, of batches and of the RESP server.

**Symptom.** A `read-only` user read each key once, in transactions, as the default pipeline of redis-py does. The pool grew from 56% to 97% and stayed there. Inserts then failed with `OOM`, and so did the reads.

**Cause.** A batch wrapped every key in an envelope, also if it had no write. An envelope is about 30 bytes longer than its value, so each dense leaf split, and its halves were too full to merge.

**Fix.** Such a batch [validates plain lookups, or reads a snapshot](read-only-batches.md). The same run now leaves the pool at its size. In `serve` such batches have an admission queue of their own. They first shared that of the reads, which one transaction of 1,000 keys exhausts with its reservation of 128 MiB, so every other command of its thread waited for it.

**Tests.** `read_only_batches.rs` of the simulator has a full pool, shards without a backup, values that alternate between two states, and busy writers. The history checker now ties the reads of such a batch to one moment, and catches the seeded bugs `skip-second-watch-token` and `watch-locked-node`.
