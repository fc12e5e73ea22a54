# A start deleted its image and exited if one `fsync` failed

**Found by.** A model-run test of restarts and recovery.

**How it showed.** `up` on a disk whose `fsync` returned `EIO` removed all images, and the next `up` formatted an empty pool.

**Cause.** The start unlinked the image, synced the directory, and returned that error while the only copy was in memory. A
failure to listen made only one attempt to save.

**Fix.** The image is renamed to a name that is never loaded, and renamed back if the sync fails. If any failure leaves the
directory without an image, the server saves again until that succeeds. A save that fails only in the sync of its directory no
longer writes a second file, for which a volume of the documented size has no room.

**Test.** `a_start_whose_sync_fails_leaves_the_image`
