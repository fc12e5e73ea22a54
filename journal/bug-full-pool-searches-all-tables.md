# In a large full pool, each refusal read every allocation table

**Found by** a model-run review of the limits, and then reproduced in the simulator.

**How it showed.** A pool of 12 servers of 64 GiB has 359,360 tables. With only the reserve free, each of 200 workers read all of them before it refused one put, and would have repeated that 100 ms later.
Its largest round posted 262,144 reads at once, and lookups waited behind them.

**Cause.** A search failed only after it had read every table, so its cost grew with the capacity and with the fleet. A refill also ran one search for every 48 nodes that it lacked.

**Fix.** A search for growth reads a random sample: 131,072 tables divided by the number of workers, at least 512 and at most 16,384. A smaller pool is still read in full.

- The sample includes the last 16 tables in which the worker has claimed or freed a node. So it finds the nodes of its own deletes, and uses up a table that it has found once.
- A search that may use the reserve still goes on to the last table, at most 16,384 at a time, so a delete gets any free node. It usually ends with its first 16 reads.
- After a refusal, a refill runs one search.

| 200 workers, 12 servers of 64 GiB, links of 1 Gbit/s, in the simulator | Before | After |
| --- | --- | --- |
| Verbs per worker until all puts are refused | 359,558 | 802 |
| Time until then | 795 ms | 16 ms |
| Longest lookup meanwhile | 340 ms | 1.3 ms |

The tests fill the pool by raising the used count of each table. No run stored 384 GiB, and the simulated workers took no processor time.

| Option | Result |
| --- | --- |
| Remember a failure for longer | Not built. The first search of each worker still takes 72 million verbs in all, and the room of a delete stays unused for as long. |
| A count of free nodes per shard | Not built. It is exact, but every claim would commit to a second node, and programs of earlier releases would not maintain it. |
| A shared list of the tables with room | Not built. Earlier releases would not write it, so the search would have to stay as well. |
| **A sample** | Chosen. It changes no format, and nothing for a pool whose tables fit in it. |

**Cost.** A large pool can refuse growth while a few tables have room. With the smallest sample, a search misses in 0.6% of the cases if 1% of the tables have room, and once in six million at 3%. The next search, 100 ms later, takes another sample.
If the sample has a table that lacks some of its reserve, it must also have 1,024 free nodes beyond that deficit, which is up to 0.8% of the capacity.

**Tests.** `large_capacity.rs`: `a_refusal_reads_only_a_sample_of_the_tables_of_a_large_pool`, which fails with the seeded bug `search-all-tables`, and the same with 64 GiB, which is ignored by default.
