# A server confirmed writes into an image that had been removed

**Found by** an independent, model-run test of what the programs report.

**Symptom.** After the removal of the data directory, 1,000 writes were acknowledged, every check passed, and the next start had no data.

**Cause.** Writes to an open file succeed when it has no name, and nothing compared that file with its path.

**Fix.** After each block, and before its confirmation, the log writer checks that the path still names its inode. An idle one checks every 50 ms. Otherwise the server exits with status 1, as after a failed write. A periodic check alone would have confirmed the writes of one period.

**What failed.** `bench` and `chaos` remove the images of their servers on purpose, so that a killed run leaves no file, and the fix ended their servers. They now pass a hidden option. The first version also took the inode from the path after the load, and so missed a rename during it.

**Cost.** One `stat` per sync. If the directories of all servers are removed, the pool is lost at once and not at its next start, so no dump can save it. Writing a new image instead was not built: it needs a second log during the first checkpoint, and would refill a directory that an operator has emptied.

**Test.** `images.rs`: `a_server_whose_image_has_left_its_directory_confirms_no_further_write`, for a removal, a move and a replacement.

## A file copied over the image

A `cp` over the image keeps its inode, so the server noticed nothing until its next start, and its confirmed writes had one durable copy.

**Fix.** The server exits in the same way once the image is shorter than at its start, or lacks a recent block of its log. It compares the length before each confirmation. It reads the block back before a write or while idle if the change time of the file differs from that after its own last write. Its own write hides a concurrent one, so it also reads after a confirmation. Two reads are at least 10 ms apart.

| Option, none of them built | Why not |
| --- | --- |
| Only the length or the change time | A copy of the same server has the same length, and checkpoints, `touch` and `chmod` change the time too. |
| Read the root page back | A backup has the same root until the next checkpoint. |
| Read a block back before every confirmation | It doubles the disk operations of the log, and adds a read to the latency of every write. |
| `inotify` | It does not say who wrote, reports a close only after the copy, and a user has 128 instances. |

**Cost.** Two `fstat` calls per sync, and at most 100 reads of 4 KiB per second. An idle server reads nothing. In three alternating runs at 100,000 operations per second on a shared disk, the median insert took 1.15 to 1.44 ms against 1.15 to 1.26 before, and the p99 3.9 to 4.7 ms against 4.5.

**Limits.** A copy that does not truncate, such as `dd conv=notrunc`, is noticed when it reaches the end of the log. A busy server confirms writes for up to two reads longer. A change of single pages elsewhere is found by their checksums at the next start, like other damage of the disk.

**Test.** `a_server_whose_image_is_overwritten_in_place_confirms_no_further_write`, for another image, and for an earlier copy with and without truncation.
