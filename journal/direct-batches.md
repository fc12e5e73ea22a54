# Direct batches and group commit

## Problem

A batch of two keys cost 3.5 times the CPU time of its two writes alone, where the goal is 2. Batches on the same keys ran one after another, at about 1,000 per second.

These are the costs of one batch of two 48-byte values, from the simulator, with the lookups of `paired-updates` subtracted. The tree had 1 million entries for the first two rows and 2 million for the third.

| Protocol | Locks | Commits | Verbs | Wire bytes | Round trips until the reply |
| --- | --- | --- | --- | --- | --- |
| Two plain writes | 2 | 2 | 10 each | 2 KB each | 4.2 |
| Five single writes | 5 | 5 | 60 | 14 KB | 15.6 |
| Direct, with a window of three slots | 2 | 4 | 35 | 11 KB | 9.6 |
| Its floor, if every envelope fits its block | 2 | 4 | 30 | 5.6 KB | 5 |

Four commits are the least for two keys whose readers never wait and whose settled values carry nothing. Each key needs one to show the batch, and one to drop it.

## Options for keys without a holder

| Option | Result |
| --- | --- |
| Lock both leaves, retire their blocks, and write the new ones | Two commits. Not built: readers would wait for a dead owner, and recovery, salvage and snapshots would all have to decide a commit of several nodes. |
| Envelopes in a node that the lease reuses, so that no block grows | Not built: that node is two more replicated writes, which is about what a shift costs. |
| Keep the locks, read only a few slots, and encode all four commits first. One task per batch. | 21 verbs per operation instead of 31, and **no less CPU time**: 52 µs against 51 in runs at the same time. An [earlier prototype](atomic-batches.md#measurements) had ended the same way. |
| **The same without tasks:** one queue per memory server, one buffer of patches per attempt, and prefetching | 38 µs on the same machine |

Both prototypes had removed work and kept the cache misses. A task was over 2 KB, was woken nine times, and kept its replies and copies of its leaves. In the profile, half of the time of its outer future was the first load of its state.

| Attempts that a worker may run, as a share of its limit on block writes | CPU time per operation on 32 cores | Lock retries per batch |
| --- | --- | --- |
| A tenth | 79 to 80 µs | 0.04 |
| A half | 36 to 39 µs | 0.21 |
| All of it, with five slots | 44 to 46 µs, in a later run | Not recorded, but 22 verbs per operation instead of 20 |

We expected a low limit to help, by fewer collisions and a smaller working set. But an attempt takes nine round trips at the pace of its frames, so the limit set the rate, and small frames cost more than retries. The limit is a half.

With a window of three slots, 38% of the batches had to read a whole leaf. With five it is 16%, for 5% more bytes and no measured gain, so it stays three. 3.6% find no room by a shift, and continue by single writes.

On 32 cores, with 12 memory servers, 20 compute servers and 10 million entries, `paired-updates` took 37.6 µs per operation (36.5 to 38.6) instead of 55.7 (53.2 to 57.0), and `uniform-updates` 7.9 (7.7 to 8.0).
The completed rate of an overloaded run is no measure here, since its lookups keep their rate while its batches queue.

**By CPU time a batch now runs at 42% of the rate of two plain writes, up from 28%. The goal of 50% is missed.** It has 3.3 times the verbs of one write and 4.2 times the bytes, both with their lookups, where the goal allows 4 times the cost.
The bytes above the floor are mostly due to full blocks, since an intent adds about one and a half entries. Each shift writes several blocks twice, and needs a wider read.
A batch with a key in a held tail, as in the parcel service, still runs by single writes.

## Why the anchor needs no pending envelope

Without one, an intent whose anchor has no record is either aborted or about to commit. A reader returns the previous value in both cases. A writer must know, so it takes the lock of the anchor, and then reads the anchor again.

A key that the batch only reads still needs an intent. Its lock is not enough: a commit that only the backup has can become visible after that lock has been taken over, if the primary of the anchor is then lost.
The exhaustive model in `batch/model.rs` finds that case and four other seeded bugs. It covers the attempts by single writes too, which had no model before. It has two keys, and neither corrected intents nor groups.

## Batches that share keys

The batches of one worker that share a key now share an attempt. The simulator ran 32 closed-loop clients, once per cell. Each cell has the batches per second and the slowest batch.

| Keys per batch | One client | 1 worker | 2 workers | 8 workers |
| --- | --- | --- | --- | --- |
| The same 2 | 639 | 10,400, 10 ms | 1,650, 57 ms | 451, 1.4 s |
| 10 of 100 | 209 | 3,140, 18 ms | 716, 82 ms | 188, 3.8 s |
| 10 of 100, [before](bug-overlapping-batches-deadlock.md) | 213 | | 159 | 91 |
| 100 of 1,000 | 100 | 2,150, 41 ms | 552, 110 ms | 124, 1.5 s |

Without a pause between its groups, a worker kept the keys, since the others read a key before they wrap it. Two workers then reached 2,440 per second on the same two keys, but the slowest batch took 482 ms.

**Many workers on the same keys remain slow and unfair.** Their attempts run one after another, and the next owner is whoever asks first. Letting a young batch wait up to six round trips for older ones cut the slowest of 8 workers from
3.8 to 1.9 s and from 1.4 to 1.2 s, but tripled that of two workers and cost up to 15% of the rate. It was dropped.

A queue of workers per key in the holder of its leaf was prototyped too. A worker joins it with the second refusal of one attempt, since the first may be that of a parallel stage. The holder then refuses a free key to all but the first worker, for up to 20 round trips.

| Keys per batch, 8 workers | Without the queue | With it |
| --- | --- | --- |
| The same 2 | 444, 3.0 s | 269, 0.25 s |
| 10 of 100 | 189, 3.2 s | 169, 0.54 s |
| 100 of 1,000 | 124, 1.4 s | 110, 1.05 s |

Two workers were unaffected. The rate falls because a free key waits for one particular worker, and no longer for the fastest. A large batch is still passed on the keys that it has not reached. That was the only case that timed out on eight real servers, in 4 of about 940 batches, so the queue was dropped. The expected failure is `eight_workers_take_turns_on_the_same_keys`.

The remedy would be to delegate a whole batch to the holder of its anchor, which could group those of all workers.

## The cost for plain operations

Timings could not resolve the limit of 3%, so Callgrind counted the instructions of the simulator, with 4 workers, 3 memory servers, 100,000 entries and 400,000 operations per second. The second build has constants in place of the checks for
envelopes, steps, increments, the format level and snapshots, in the workers and in the memory servers. Each figure is the difference between warm-ups of 350 and 50 ms, divided by the 120,000 operations that were offered in it.

| Workload | Instructions per operation | Without the checks | Of those, in functions of the worker and the memory server | The checks, relative to that |
| --- | --- | --- | --- | --- |
| `parcel-mix` | 20,779 | 20,639 | 12,989 | 1.1% |
| `uniform-updates` | 16,760 | 16,568 | 10,431 | 1.8% |
| `ycsb-c` | 8,232 | 8,179 | 4,551 | 1.2% |
| `single-tail` | 6,831 | 6,803 | 3,717 | 0.7% |

That is within the limit. The count misses what larger structures cost in cache misses, and the frames of this run are small, so the work per frame is a larger part than at saturation.

Under Valgrind 3.19, `rustix` faults on its first look at the vDSO. Both builds therefore had a constant page size in `words.rs`, and ended with that fault at the first read of the CPU clock, after the warm-up.
