# A range delete that met a batch deadlocked the drain of a planned change

**Found by** an independent, model-run test of rolling restarts.

**Symptom.** With `DELRANGE` over keys that `MSET` writes, 7 of 8 graceful restarts of a memory server stalled all writes for 1 s, and the range delete ended with `UNKNOWN`.

**Cause.** A range delete removes a key with an envelope by a single write, and a load does likewise. A drain admits no write, and waits for the running range delete. Admitting that write would not have sufficed: it waits for the settlement of the batch, whose steps are writes too, and for up to 1 s for an undecided batch whose owner drains as well.

**Fix.** While a range delete or a load waits for such a write, a draining worker still starts its steps and the writes that had begun. It also aborts the blocking batch at once, which the new epoch would do anyway. The owner repeats that batch.

| Other option | Why not |
| --- | --- |
| Every worker finishes its batches before it reports the drain | Batches that share keys run one after another, so every planned change would stall all writes for longer. |
| The range delete continues in the next session | Its remaining keys and its count would have to outlive its task. Running it again could delete a key twice. |

**Test.** `a_range_delete_or_a_load_that_has_met_a_batch_finishes_before_a_planned_stop`.
