# `dump` failed without `/proc`

**Found by.** A model-run test of backups.

**How it showed.** Without a mounted `/proc`, `dump` wrote the whole file and then failed with "No such file or directory".

**Cause.** A file of `O_TMPFILE` gets its name by a link from `/proc/self/fd`.

**Fix.** Without that directory, `dump` writes a named temporary file. Always doing so would leave a partial file after each `SIGKILL`.

**Limit.** Linux has no link that replaces a name. A `SIGKILL` between the link and the rename therefore leaves the earlier backup, and
the complete new one under a hidden name. The expected failure `a_dump_that_is_killed_before_its_rename_leaves_only_the_earlier_file` shows it.
On Linux 7.3, `linkat` failed on an existing name with each of 31 flag bits, and `renameat2` refused the unnamed file as its source. So any replacement takes two calls, and the only other order, unlink and then link, can leave no backup at all.
A helper process for the two calls would die with the process group, or in a power failure.
A later dump could remove such files, but each is complete and may be the newest backup, so only the operator does.

**Test.** `a_named_file_replaces_its_target_only_in_the_commit`. Hiding `/proc` needs a mount namespace, so the choice between the two files is not tested in CI.
