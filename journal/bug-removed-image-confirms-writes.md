# A server confirmed writes into an image that had been removed

**Found by** an independent, model-run test of what the programs report.

**Symptom.** After the removal of the data directory, 1,000 writes were acknowledged, every check passed, and the next start had no data.

**Cause.** Writes to an open file succeed when it has no name, and nothing compared that file with its path.

**Fix.** After each block, and before its confirmation, the log writer checks that the path still names its inode. An idle one checks every 50 ms. Otherwise the server exits with status 1, as after a failed write. A periodic check alone would have confirmed the writes of one period.

**What failed.** `bench` and `chaos` remove the images of their servers on purpose, so that a killed run leaves no file, and the fix ended their servers. They now pass a hidden option. The first version also took the inode from the path after the load, and so missed a rename during it.

**Open.** A `cp` over the image keeps its inode, and goes unnoticed until the next start.

**Cost.** One `stat` per sync. If the directories of all servers are removed, the pool is lost at once and not at its next start, so no dump can save it. Writing a new image instead was not built: it needs a second log during the first checkpoint, and would refill a directory that an operator has emptied.

**Test.** `images.rs`: `a_server_whose_image_has_left_its_directory_confirms_no_further_write`, for a removal, a move and a replacement.
