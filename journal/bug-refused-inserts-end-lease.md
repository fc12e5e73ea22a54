# In a full pool, refused inserts ended the lease of a healthy server

**Found by.** A model-run test of full pools.

**How it showed.** One pipeline of 2,000 inserts with long keys ended the session up to 8 times in 30 s, and unrelated reads
failed.

**Cause.** Each refused insert plans a layout and a split, which took 2.5 ms for such keys. None awaits a reply, so all ran in one
poll, and no heartbeat was sent.

**Fix.** After a refusal the task waits for the next poll, and the tasks of a worker take turns at that. A test for a full pool
before the planning was not added: a tail may have planned nodes, and a search may find freed ones, so it would refuse writes that
fit.

**Cost.** A worker refuses one insert per poll.

**Test.** `a_worker_returns_to_its_driver_between_refused_inserts`: 1,999 refusals in one poll before the fix.
