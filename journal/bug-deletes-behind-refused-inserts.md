# Open: in a full pool, deletes time out behind refused inserts

**Found by** a model-run test of the RESP server. Commit b4c00d9 has it too.

**How it shows.** With 64 connections that each pipeline 1,000 inserts to one thread, 30 of 33 `DEL`s of another connection got `TRYAGAIN`. With free space the same load has no error. With 16 connections the deletes take up to 1.3 s.

**Cause,** from the code. Each refusal plans a split, so a thread refuses about 20,000 inserts per second, and applies five times as many. A load that fitted becomes an overload.
A delete passes inserts only in the queue of its leaf, and not among the writes that wait to run in the engine or in `serve`.

No fix was tried.

**Test.** `a_delete_does_not_wait_for_more_refused_inserts_than_can_run` is expected to fail. It shows the order in the engine.
