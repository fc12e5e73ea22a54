# A scan behind rolling deletes never ends

**Found by** a model-run test of the read path. With a queue of 1,000-byte values at 40,000 inserts and deletes per second, `RANGE - + LIMIT 1` returned only when the deletes stopped.

**Cause.** A page read ahead by its limit only, so it passed fewer emptied leaves per round trip than the deletes emptied. An empty page restarts its timeout, so it did not fail either.

**Fix.** After four empty blocks, a page reads ahead in proportion to the blocks that it has passed, up to the usual 64 reads. With an outcome timeout, which `serve` sets,
the timeout restarts only for that long. In the simulator, a reader with 2 ms of delay now overtakes 20,000 deletes per second in 32 round trips, and did not in 2 s before.

**Tried.** A limit of 16 timeouts for the library too. Without a cache, a scan over 500 empty leaves that nobody merges then failed at every attempt, so the library has no limit.

**Second fix.** With 5 ms of delay, the reader does not overtake 10,000 deletes per second, and a library scan then still waited until the deletes slowed down. The restarts now stop once
the page has [passed a key that it has seen ahead](bug-sweep-ends-long-scan.md).

**Cost.** One counter per block of a scan. **Tests.** `empty_leaves.rs`.

**Open.** That first test passed by its seed. On 16 seeds the reader with 2 ms of delay overtook 7 times, and otherwise timed out after 200 round trips. It reads among the leaves that are being merged, where about
40 reads find a frozen or freed leaf and 50 lead to a left link. Each such miss drops its read-ahead. Reading the whole parent after a left link too changed nothing.
