# Open: range deletes time out while they merge

**Found by.** A model-run test of range deletes.

**How it showed.** With `memory --latency 10ms` and no fault, 32 of 40 concurrent `DELRANGE`s of 2,400 entries of 900 bytes
got `UNKNOWN`, in three of three runs. No key remained. None failed at 5 ms.

**Cause.** By the code, a pass awaits `compact_children`, and merges never call `record_pass_progress`.

**Fix.** None has been tried, and there is no test yet.
