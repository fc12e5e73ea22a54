# Copies of old images on all members rolled the pool back

**Found by** a model-run test of restarts on real processes.

**Symptom.** The image files of one stop were copied, and restored on all members after later writes. Every key had its old value, and `status` was healthy.

**Cause.** Only another member or a running worker could tell that an image was old. [An earlier argument](bug-newer-server-reset.md) called that unavoidable, since a server has no state
besides its image. It can have some.

**Fix.** A start that has removed an image leaves an empty file with the id of that image in `DIR/PORT/resumed`. A later start refuses such an image, and names the directory that overrides
this. One file per image also survives a backup that is copied over the directory. The audit and one command test restore an old image to test the detection by the pool, so they now remove the
directory too.

| Design | Why not |
| --- | --- |
| Load the image, and report it as old. | Its next save would look current, or else could never be used again. |
| Start empty. | With all members empty, `up` would format a new pool. |
| Store the inode number in the image, and refuse every copy. | It would refuse a move to another disk, and some file systems do not keep those numbers. |

**Cost.** One `fsync` per start. A single server with such a copy no longer rejoins by itself: the operator removes the file.

**What cannot be fixed.** If the whole directories of all members are rolled back, as by volume snapshots, or the copies are started in new directories while no original answers, every byte is that
of a pool which was stopped or moved then. The simulator restores servers in that way, so its two expected failures remain.

**Test.** `a_copy_of_an_image_that_has_been_used_in_the_directory_is_an_error_and_stays` in `farleaf-memory`.
