# A long list of lost ranges kept processes from joining

**Found by** a model-run test of recoveries with large values.

**Symptom.** With about 14,000 lost ranges between keys of 200 bytes and a round trip of 5 ms, `get`, `put` and `serve` failed with `could not join the pool within 5s`.

**Cause.** A worker reads the loss record before its first session. The record was a chain, so each node of 4 KiB took a round trip.

**Fix.** The record is a binary tree, which is read breadth first. Each batch of reads is twice as large as the last, and half as large if that took
20 ms longer than a single read, so that heartbeats do not queue behind it on a slow link. A chain is such a tree with one child per node, so existing records stay readable.

**Cost.** 8 bytes per node. An earlier build takes a record of three or more nodes for destroyed, and refuses all keys. A join still transfers the whole
record, so its time grows with the size of the record divided by the bandwidth.

**Test.** `scenarios/salvage/loss_records.rs`: `a_join_reads_a_long_loss_record_in_few_round_trips`.
