# `restore` damaged newer data, and `dump` destroyed backups

**Found by.** A model-run test of the documented repair.

**How it showed.** Twelve servers held 200,000 keys. After a dump, 1,000 were corrected and 1,000 deleted, and two servers were killed
with their data. The repair of 0.5.0 left 1,968 wrong keys outside the lost ranges: every change but the 32 inside them.
A `restore` after a refused `init` did the same. A `dump` of an empty pool replaced a file of 44 MB with 40 bytes, and exited with 0.

**Cause.** Neither command knew anything about what it replaced. A dump did not name its pool, and a pool did not know whether it was new,
half restored or in use.

## Which pool may take a restore

A delete leaves no trace. Every rule that looks only at the entries of the pool fails on one.

| Option | Why not |
| --- | --- |
| The pool is empty | A pool whose keys were all deleted is empty, and an interrupted restore is not. |
| The entries of the pool are a subset of the dump | That also holds for a pool that has only had deletes since. |
| The pool is not the one that the dump names | Dumps of 0.5.0 name none, and a restored pool has another id. |
| Load only absent keys, and record which blocks are done | A repetition still undoes deletes in the blocks that were in flight, up to 8 MiB, and in those that had not begun. Clients also read restored keys as absent. |
| **Chosen: the pool has never been written to, and no other client can write until the end** | It costs availability during the restore. `--overwrite` gives that back. |

A flag in the configuration for the first write would cost every new pool an epoch, and every write a check. Instead `init` pads the blocks of
the first leaf with a byte that no commit writes. The first write of a pool commits that leaf, whatever its key. Without the padding, a put and a delete restore
the bytes that `init` wrote, and so does the delete of 1,000 keys.

Exclusive use is a phase in the configuration, with the random id of its owner. A new epoch ends all sessions, so it also fences a restore that another one has
taken over. There are two phases because a client can write between the check and the epoch. The restore claims the pool, checks it again, and only
then declares that all entries come from a dump. With one phase, the repetition of a restore that was killed in between would delete that write.

A repetition deletes all entries first. Comparing dump ids would save that time, but dumps of 0.5.0 have none, and after a damaged stream the next attempt
usually has another dump.

## Repairing lost ranges

The first design followed the old order: accept the loss, and then load the absent keys of the listed ranges. That keeps later writes, but undoes later deletes. Lost
ranges refuse every request until the acceptance, which is the exclusive use that a restore needs. So the workers of `restore --ranges` ignore the loss record, and the
documented order is now to restore first. The old order still works once, and its limit is documented. The configuration records the last repaired loss, so that
the same command a week later is refused.

With this procedure the experiment above leaves no wrong key, outside or inside the 470 lost ranges.

## Which file a dump may replace

Format version 3 names the pool and the epoch of its last salvage, and both must be equal. The pool id alone would let the first scheduled dump after `--accept-loss` replace the only copy of
the lost keys. Allowing that again after `restore --ranges` was rejected: the repair may have used another file, or the operator may not have checked it yet. A rule on the size of the new dump was
rejected too, since a loss of 1% looks like ordinary deletes.

The header also has the space that the pool used. A stream cannot be measured before it is loaded, and with the usual packing the dump of a full pool did not fit into one of its size.

## Closed standard streams

The Rust runtime opens `/dev/null` for a closed standard descriptor before `main`, so the earlier check for `EBADF` never saw one. A closed output would have made `dump -` succeed in the same
way. Refusing `/dev/null` would break `put --value-file - </dev/null`. A constructor now opens a directory in that place first. A write-only `/dev/null` would not do, because
`/dev/stdin` opens it again for reading.

## Not done

A `dump` that is killed between its link and its rename [still leaves a hidden copy](bug-dump-without-proc.md). Linux has no link that replaces a name, and a fixed
temporary name would only bound the copies, while two dumps could then take each other's.

**Tests.** `backups.rs` of the command line, and in the library `a_write_that_leaves_no_entry_still_makes_a_restore_need_overwrite` and
`a_full_pool_fits_as_a_stream_and_after_an_interrupted_restore`.
