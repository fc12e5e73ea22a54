# A server with slow syncs was readmitted to a healthy pool

**Found by** an independent, model-run test of durability.

**Symptom.** With 250 ms per sync it was readmitted. No lookup succeeded for 4 s, and the writes fell from 250 to 12 per second.

**Cause.** The probe compared the round trips of reads, which need no sync.

**Fix.** It increments a word instead, on the candidate and on the members that it is compared with. The server now stays out, and no lookup fails. A pool that would not survive another loss still admits it.

**Test.** `slow_disks.rs`: `a_server_with_slow_syncs_is_not_readmitted_to_a_pool_that_tolerates_a_loss`, with the seeded bug `probe-without-sync`.
