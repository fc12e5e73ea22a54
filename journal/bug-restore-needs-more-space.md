# A dump that does not fit into a pool of the same size

**Found by** a model-run test of backups and upgrades.

**How it showed.** A pool that was 59% full of parcel keys in runs of 120, or 79% full of `key:0000000001` and so on, gave a dump that
`restore` could not load into an identical empty pool. The upgrade from 0.4.1 needed up to 2.24 times the space.

**Causes.** A load ended a leaf at the end of every run that had filled one, so a run of 120 keys took two leaves. A decimal counter looks like runs of 100.
Besides, a load fills leaves to 86 or 93% in the geometry that suits lookups, while inserts can fill them completely, in any geometry that they have kept.

**Fix.** A load cuts at the end of a run only if that leaves at most an eighth of the run's leaves empty. That alone left up to 1.13 times the nodes of the source.
So `restore` also packs up to 64 blocks of the dump as a sample. Above 75% of the free space it fills each leaf completely, in the geometry that holds the most.
If even that takes more than 85%, it uses one range and one worker, which leave no partial leaves or spare nodes.

Always packing completely would make every restored pool slower to read. Packing completely only once the pool is nearly full comes too late, since the room is then spent.

**Cost.** A complete packing took 1.2 to 4 times as long. Its lookups read more bytes, and the first insert splits a leaf. In any load, the last keys of a short run can now share
a leaf with the next run, as they do after inserts. Neither effect on lookups was measured.

**Large entries.** Where three entries fill a leaf, both pools have the same leaves, so the inner nodes decide. The source takes its last ones from the reserve, while a load
creates them earlier, and its last leaves found no node.

| Attempt | Result |
| --- | --- |
| A complete packing may use half of the reserve | 2 of 15 full pools still failed. With long separators the restored tree had up to 22 more inner nodes than its source. With all of the reserve, a dump that is too large would leave no node for deletes. |
| Also pack the inner nodes completely | The first version chose more than 16 slots, which the cache cannot record, and panicked. With that limit all 15 fit, and so did 132 random shapes of keys and values. |

**Repetition.** A model-run test found that a second restore of large values into the full pool failed with "the pool is full", since a value is written before its predecessor is freed.
A complete packing now compares the two under the lock of the leaf, and keeps an unchanged value. That costs one read per replaced value of equal length. A changed value still needs room.

**Periodic data.** A model's reading found that the samples had a fixed stride, which could match a period of the data. Pseudorandom samples
[failed too](bug-restore-misses-heavy-block.md), so the estimate now covers every block.

**Tests.** `restore_space.rs` restores, twice each, full pools of short runs, decimal keys, long keys, large entries and late inserts. `a_load_of_runs_of_any_length_wastes_at_most_an_eighth` covers runs of 100 to 1,200 keys.
