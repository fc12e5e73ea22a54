# An image could exceed the free space that a start had required

**Found by.** A model-run test of restarts and recovery.

**How it showed.** Full servers of 16 MiB with eight workers wrote images of 19.8 MB. On a volume of the documented size every
save failed.

**Cause.** The image held the whole scratch slot of each lease, of up to 2 MiB, which is mostly mailbox rings.

**Fix.** A save ends every lease, after which nobody reads its mailboxes. The first fix kept only the pages with the recovery
flags and the lock list. That was still one or two pages per worker, so hundreds of workers exceeded a small server. Each lock list
now ends at its last used word, and the doorbells behind it are omitted.

That is no bound. Nodes can hold incompressible values and fill all but 0.2% of the capacity, and the server cannot tell which words of a lock list
are stale. So no encoding fits `--capacity` in every case: 200 leases with 1,000 listed locks each exceeded a full server of 16 MiB. The mistake was in the check
at start, which took the capacity for a bound. It now requires the real one, from the sizes of the regions and the limits of the lease table.

Omitting the lock lists from a large image was rejected. A recoverer would have to search all lock words and tables instead, in a path that almost never runs.

**Cost.** A data directory needs 270 MiB and 0.01% more than `--capacity`: 256 MiB of lock lists, 10 MiB of revoked ids, and the metadata. A start refuses a smaller
volume, although its images would usually fit. A server that has an image still starts on any volume.

**Since the redo log,** an image is allocated at the first start, with 24 MiB for two copies of the lock lists, the retired ids and the metadata. It grows if they need more. A retired id takes 24 bytes in each copy, so all 1,048,576 take 48 MiB.

**Test.** `the_largest_image_is_within_its_bound`
