# An image could exceed `--capacity`

**Found by.** A model-run test of restarts and recovery.

**How it showed.** Full servers of 16 MiB with eight workers wrote images of 19.8 MB. On a volume of the documented size every
save failed.

**Cause.** The image held the whole scratch slot of each lease, of up to 2 MiB, which is mostly mailbox rings.

**Fix.** A save ends every lease, after which nobody reads its mailboxes. The image now keeps only the start of each slot, with
the recovery flags and the lock list. Their nonzero pages, usually one or two per worker, take the place of the lock words, which
are zero, and of the capacity beyond the last extent.

That is no strict bound. The lock words are 0.2% of the capacity, or 112 MiB of 56 GiB, and 1,600 completely used lock lists take
106 MiB. But hundreds of workers on a full server of a few MiB can still exceed it. Requiring more free space at start was
rejected, since it would refuse volumes of the documented size.

**Test.** `the_image_of_a_server_whose_leases_have_filled_their_mailboxes_fits_its_capacity`
