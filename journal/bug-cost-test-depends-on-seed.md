# A cost test that depends on its seed

**Found by** unrelated changes, which alter what a seed does. `workers_with_empty_caches_complete_their_rate_after_2_s` then read 445 bytes per operation, against its limit of 440.

**Cause.** The system met that limit with less margin than its spread: eight seeds gave 410 to 445 bytes. A third of those are reads of uncached parents, of which a reader always read two blocks.

**Fix.** It reads the second block only if the key is near the edge of the first. The test is unchanged.

| Mean blocks per read | Bytes per operation, four seeds | Round trips per lookup (limit 1.45) |
| --- | --- | --- |
| 2 | 412 to 429 | 1.34 |
| 1.6 | 400 to 417 | 1.35 |
| **1.3** | 384 to 401 | 1.36 |

**Cost.** 2% more round trips per lookup while the cache is cold. The result still varies with the seed, but the limit is now further away than twice its observed range.

`cold_caches_fail_no_operation_and_have_a_normal_p99_after_2_s` was reported to fail on two of six seeds. That did not repeat: seeds 0 to 5 gave a p99 of 188 to 223 ms before this
change and 190 to 231 ms after it, against a limit of 400 ms. On 1030ad8, seeds 1 to 12 gave 193 to 348 ms and no failed operation. Its cause is unknown.
