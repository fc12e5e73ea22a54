# A transaction of reads makes `recover` serve old values

**Found by** an independent, model-run test of the [batches that only read](read-only-batches.md), before their release.

**Symptom.** A member was readmitted for the second time, transactions of reads ran during its copies, and another member lost its disk. `recover` reported no loss, and acknowledged writes had their old values.

**Cause.** A copier [saves an earlier group marker](bug-second-stop-during-admission.md) in the clean word, which was unused until the group is complete. The new validation swapped its token over that marker. The recovery then took the group from an older replica. The reads of backups avoid such groups, but their guard had been taken for one against missing nodes only.

**Fix.** A group that is not writable gets no token, so its keys need the snapshot.

**Test.** `a_batch_of_reads_stores_no_token_in_a_group_that_awaits_its_copy`, with the seeded bug `watch-uncopied-group`.
