# Open: `SCAN` never ends beside a queue

**Found by** independent, model-run tests of reported faults and of batches.

**Symptom.** A queue of 1,000 keys gained 100 and lost 100 between two pages. After 4,000 calls the scan had not reached the keys behind the queue. A scan also starts again under `MSET`, whose envelopes split a leaf and merge its parts.

**Cause.** The [cursor](scan-cursor.md) is only the pointer of a leaf. Each page continues into keys that are newer than the scan, and a freed leaf restarts it.

**Options, of which none was built.**

| Option | Why not |
| --- | --- |
| Pages that grow with each call | The cursor has no spare bit below 2^53. Fewer bits of the generation would let a reused node pass for the old one, which skips keys. A faster queue would still win. |
| Descending order | It passes a queue, but a freed leaf still restarts it, and the ascending order is documented. |
| The last key in the memory of `serve` | The cursor would be valid on one server only, and would expire. |
| The last key in the pool | A read would take space. |

**Test.** The expected failure `a_scan_ends_beside_a_queue_of_constant_length`.
