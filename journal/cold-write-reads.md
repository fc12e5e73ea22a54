# How much of a cold leaf a write reads

## Problem

A [block write](cold-writes.md) read two slots with its lock. A block holds about four entries, and a leaf is 86% full, so most inserts meet a full block. Of the hashed inserts of `secondary-key`, 57% then read
the whole leaf, which took another round trip under the lock.

Leaves that several small runs share were worse. Each insert of a run goes to the same block, entries could pass through only three blocks, and a new layout spread the room evenly again. In `small-depots`, 87% of those
inserts read twice, and 42% then decoded and encoded the whole leaf.

## Options

| Option | Verdict |
| --- | --- |
| A fixed window of six slots | Updates of one size and deletes need none of it. Not built. |
| **A margin for each class of writes, which follows their needs** | Chosen. The classes are deletes, inserts and other writes, each on a grid or with a directory. The cost model is the bytes, plus 4,096 for a second read. |
| Splitting a shared leaf at the end of a run once a shift fails | Every worker pays for a split with a misrouted request, and the leaves would be a fifth emptier. Not built. |
| Empty blocks at the end of each run | The packer and the directory would need fences without an entry. Not built. |
| **Shifts over any distance where a run ends in the full block** | Chosen. Such a leaf takes few inserts before it splits, so its directory drifts little. Other irregular leaves keep their limit of three. |

## Result

The simulator, one seed each. The shares are of all writes of the workload.

| Workload | Measure | Before | After |
| --- | --- | --- | --- |
| `secondary-key`, 8 workers | Writes that read twice | 28% | 10% |
| | Wire bytes per operation | 1,533 | 1,466 |
| `small-depots`, 26 workers | Writes that read twice | 18% | None: that class reads whole leaves |
| | Single writes that need a new layout | 8.3% | 1.9% |
| | Wire bytes per operation | 1,476 | 1,537 |

The bytes of `small-depots` also include the [whole reads of quiet tails](quiet-tails.md#the-race-for-the-tails). The updates of `long-records` now read whole leaves, whose few slots are large, for 1% more bytes.
