# A dump with long key prefixes and one cluster of large values did not fit

**Found by** a model-run test of backups.

**How it showed.** A pool was 85% full, with 2.5 million keys of a long common prefix and 900 adjacent values of 1,025 bytes. Its dump did not fit into a pool of the same size, at two of five positions of those values.

**First cause.** `restore` chose its packing from 64 of the 612 blocks. The large values took a quarter of the pool, and one block.

**Fix.** The estimate packs every block, on all threads of the restore. The unit test of the sampling went with it.
That alone made the restore of those keys fail at a position where it had succeeded.

**Second cause.** The complete packing of those keys took 3,056 leaves, and the usual one 2,617 to 2,870. The size of a commit counted whole keys, so one added about 1,000 entries,
less than a leaf, and left a partial leaf.

**Fix.** A complete packing counts each key without the prefix that it shares with its predecessor. It takes 2,215 leaves.

**Cost.** `restore` reads and packs the file once more, and twice more in a tight pool.

**Tests.** `a_full_pool_with_one_cluster_of_large_values_fits` and `keys_with_a_long_common_prefix_take_less_space_than_after_a_load`.
