# An idle `serve` stays above its memory bound

**Found by** an independent, model-run test of clients.

**Symptom.** After 4,000 `MSET`s that replaced values of 60 KB, `serve` kept 498 MiB without any client, at a bound of 272 MiB.

**Cause.** Freed memory [returns to the kernel only after large buffers](bug-resp-memory-bound.md#freed-memory). That signal counted the memory of connections, and not what a worker allocates by itself, such as the previous values of a batch.

**Fix.** The signal is also raised while the resident memory exceeds the used caches by half of the bounds of all threads. That covers every source of allocations.

**Test.** `resident_memory_that_no_connection_has_used_calls_for_a_purge`.
