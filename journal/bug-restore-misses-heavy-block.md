# A dump did not fit if the samples of `restore` missed its large values

**Found by** a model-run test of backups.

**How it showed.** A pool was 85% full, with 2.5 million keys of a long common prefix and 900 adjacent values of 1,025 bytes. Its dump did not fit into a pool of the same size, at two of five positions of those values.

**Cause.** `restore` chose its packing from 64 of the 612 blocks. The large values took a quarter of the pool, and one block.

**Fix.** The estimate packs every block, on all threads of the restore. The unit test of the sampling went with it.

**Cost.** `restore` reads and packs the file once more, and twice more in a tight pool.

**Test.** `a_full_pool_with_one_cluster_of_large_values_fits`.
