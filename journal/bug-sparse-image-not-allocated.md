# A sparse copy of an image was not allocated

**Found by** an independent, model-run test of the assumptions about file systems.

**Symptom.** After `cp --sparse=always` to a disk that was too small, the server became ready, and exited under writes.

**Cause.** Only the creation and the growth of an image allocated space.

**Fix.** A start allocates the holes once it has read the root. If the disk lacks the missing bytes, it fails with the message of a first start, and changes nothing.

**Cost.** On a file system that compresses, each start needs as much free space as the compression has saved.

**Test.** `images.rs`: `a_start_allocates_the_holes_of_a_sparse_copy`.
