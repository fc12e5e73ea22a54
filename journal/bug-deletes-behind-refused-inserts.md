# In a full pool, deletes timed out behind refused inserts

**Found by** a model-run test of the RESP server. Commit b4c00d9 has it too.

**How it showed.** With 64 connections that each pipeline 1,000 inserts to one thread, 30 of 33 `DEL`s of another connection got `TRYAGAIN`. With free space the same load has no error. With 16 connections the deletes took up to 1.3 s.

**Cause,** from the code. Each refusal plans a split, so a thread refuses about 20,000 inserts per second, and applies five times as many. A load that fitted becomes an overload.
A delete passed inserts only in the queue of its leaf, and not among the writes that wait to run in the engine or in `serve`.

**Fix.** In `serve`, deletes have their own limit and queue. In the engine, deletes take turns with the other waiting writes for one timeout after each refusal. At other times they start in the order of their submission, as before.
In three runs of the load with 64 connections, all 434 `DEL`s and `DELRANGE`s succeeded within 0.33 s.

**Cost.** A thread of `serve` can run 16,384 deletes beside its other writes, with an eighth of its memory. Two thirds of the inserts of that load still get `TRYAGAIN` instead of `OOM`.

**Tests.** `a_delete_does_not_wait_for_more_refused_inserts_than_can_run` for the engine, and `deletes_are_admitted_while_other_writes_wait` for `serve`.
