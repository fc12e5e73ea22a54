# `dump` replaced a symbolic link that had no target

**Found by.** A model-run test of the operator's tools.

**How it showed.** With the backup volume not mounted, this dump and all later ones stayed on the local disk. `dump missing/`
created a file of that name.

**Cause.** `metadata` follows a link, so a dangling one looked like a free name.

**Fix.** Both are refused. Creating the target was rejected, since its directory may be an empty mount point.

**Test.** `a_dump_replaces_neither_a_link_without_a_target_nor_a_missing_directory`
