# In a full pool, refused inserts ended the lease of a healthy server

**Found by.** A model-run test of full pools.

**How it showed.** One pipeline of 2,000 inserts with long keys ended the session up to 8 times in 30 s, and unrelated reads
failed.

**Cause.** Each refused insert plans a layout and a split, which took 2.5 ms for such keys. None awaits a reply, so all ran in one
poll, and no heartbeat was sent.

**Fix.** After a refusal the task waits for the next poll, and the tasks of a worker take turns at that. A test for a full pool
before the planning was not added: a tail may have planned nodes, and a search may find freed ones, so it would refuse writes that
fit.

**Second fix.** The task kept the lock through all refusals of its batch, which are 5 s for those 2,000 inserts. A delete, a read and another
worker's request for the lock waited behind them. They now pass the remaining inserts, and a request for the lock ends the batch.

**Cost.** After the first of a leaf, a worker refuses one insert per poll. A [time slice](bug-packing-outlasts-lease.md) limits the first ones.

**Test.** `a_worker_returns_to_its_driver_between_refused_inserts`: 1,999 refusals in one poll before the fix.
`a_delete_does_not_wait_for_the_refusals_of_earlier_inserts` covers the second fix.
