# Open: an image can exceed `--capacity`

**Found by.** A model-run test of restarts and recovery.

**How it showed.** Full servers of 16 MiB with eight workers wrote images of 19.8 MB. On a volume of the documented size every
save failed.

**Cause.** The image held the whole scratch slot of each lease, of up to 2 MiB, which is mostly mailbox rings.

**Fix.** A save ends every lease, after which nobody reads its mailboxes. The first fix kept only the pages with the recovery
flags and the lock list. That was still one or two pages per worker, so hundreds of workers exceeded a small server. Each lock list
now ends at its last used word, and the doorbells behind it are omitted.

**What remains.** The lock lists, the revoked ids and the metadata take the place of the lock words, which are 0.2% of the capacity and
mostly zero, and of the extents that were never used. That is no strict bound. Nodes can hold incompressible values, and no word of a
lock list may be dropped, so no encoding fits in every case. The worst case is 256 MiB of lock lists, 9 MiB of ids and 2 MiB of metadata.
Requiring that much more free space at start was rejected, since it would refuse volumes of the documented size. A failed save keeps the
memory and is repeated.

**Tests.** `the_image_of_a_server_whose_leases_have_filled_their_mailboxes_fits_its_capacity` and
`the_image_of_a_small_full_server_with_hundreds_of_leases_fits_its_capacity`.
`the_image_of_a_small_full_server_with_long_lock_lists_fits_its_capacity` is expected to fail.
