# A scan behind rolling deletes never ends

**Found by** a model-run test of the read path. With a queue of 1,000-byte values at 40,000 inserts and deletes per second, `RANGE - + LIMIT 1` returned only when the deletes stopped.

**Cause.** A page read ahead by its limit only, so it passed fewer emptied leaves per round trip than the deletes emptied. An empty page restarts its timeout, so it did not fail either.

**Fix.** After four empty blocks, a page reads ahead in proportion to the blocks that it has passed, up to the usual 64 reads. With an outcome timeout, which `serve` sets,
the timeout restarts only for that long. In the simulator, a reader with 2 ms of delay now overtakes 20,000 deletes per second in 32 round trips, and did not in 2 s before.

**Tried.** A limit of 16 timeouts for the library too. Without a cache, a scan over 500 empty leaves that nobody merges then failed at every attempt, so the library has no limit.

**Second fix.** With 5 ms of delay, the reader does not overtake 10,000 deletes per second, and a library scan then still waited until the deletes slowed down. The restarts now stop once
the page has [passed a key that it has seen ahead](bug-sweep-ends-long-scan.md).

**Cost.** One counter per block of a scan. **Tests.** `empty_leaves.rs`.

**Still too slow.** That first test passed by its seed. On 16 seeds the reader with 2 ms of delay overtook 7 times, and otherwise timed out after 200 round trips. It reads among the leaves that are being merged, where about
40 reads find a frozen or freed leaf and 50 lead to a left link. Each such miss drops its read-ahead. Reading the whole parent after a left link too changed nothing.

**Third fix.** The page need not overtake the deletes at all. Its search has read an entry ahead of it during the request. Once the page has passed that key without finding any, every earlier key has been absent at
some moment of the request, and that entry present at another. A scan promises no more, so the page returns that entry. This takes a finite time at any speed of the deletes. The search now starts after 32 round trips, and no
longer only after an eighth of the timeout.

**What remains.** If the key has an envelope of a batch, or the overflow nodes of its value were reused during the search, there is no value to return. The page then has half a timeout to find another entry, as before.

**Still too slow for a server.** Through `serve`, on a busy machine with 1,000-byte values and 17,000 deletes per second, 13 of 16 `RANGE - + LIMIT 1` still failed after 1.5 s. The page must walk to the entry that its search has found,
and a server restarts its timeout only briefly.

**Fourth fix.** The walk itself was slow. A frozen leaf counts only if the left link of its sibling names it, so the page followed a run of up to 64 marked leaves at one per round trip, and they were freed before it arrived. But a frozen leaf never
changes, so it can be read at the same time as that link. An empty page now reads up to 64 children of the parent at once, and twice as many in each further round, together with the parent for the next round (`read/merging_leaves.rs`). It begins with that at its second frozen or freed leaf, or when its timeout first restarts.

The simulator ran 12 ascending and 12 descending scans per cell, beside 20,000 deletes per second, with the restarts of a server and a timeout of 0.5 s.

| Variant | Round trips of an ascending scan at 2 ms | Timeouts at 10 ms | At 15 ms |
| --- | --- | --- | --- |
| Before | 42 to 105 | 7 | 13 |
| 16 leaves first, only after a frozen or freed leaf | 23 to 30 | 3 | 12 |
| The same, with the next parent | | 1 | 8 |
| 64 leaves first | | 1 | 6 |
| **Also after a restart** | 12 to 22 | 0 | 3 |

On real processes with about 15,000 deletes per second, the second variant cut the median of 16 commands from about 160 ms to 4 ms. That is one run against two of the old code, in different build profiles, and none of the old commands timed out on that less busy machine.

**Open.** A page passes at most the children of one parent per round trip. If the deletes empty about as many, and the timeout is a few dozen round trips, the scan of a server still times out. So did 2 of 30 scans of the library with 20 ms of delay, and none of 60 with 10 or 15 ms. The earlier code was not run in that case.

**Cost.** Such a page reads whole leaves. Other pages run no further code.

**Tests.** `a_scan_of_a_server_finds_the_oldest_entry_within_its_timeout`. `a_scan_overtakes_rolling_deletes` is back in its first form. A reader with 5 ms of delay now overtakes the deletes, so the tests of an entry that was seen ahead also have readers with 15 ms. The expected failure is `a_distant_scan_of_a_server_finds_the_oldest_entry_within_its_timeout`.
