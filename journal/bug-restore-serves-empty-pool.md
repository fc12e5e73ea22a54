# A new pool served clients while `restore` verified its file

**Found by.** An independent, model-run test of the manual.

**How it showed.** `GET` of a dumped key answered null, `INCRBY` was acknowledged from 0, and the restore then failed because the pool had been written to.

**Cause.** `restore` claimed the pool after it had read the whole file, or the first 2 MiB of a stream.

**Fix.** It claims a new pool first, and leaves it closed after a failure. It also fails if the pool has lost data before its last step. The runbook stops the compute servers before `init`, since no command runs between that and `restore`.

**Test.** `a_client_that_only_reads_does_not_prevent_a_restore` and `a_new_pool_answers_nobody_before_the_first_byte_of_its_dump`
