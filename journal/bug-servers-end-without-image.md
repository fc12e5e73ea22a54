# `SIGKILL` to all memory servers left no image

The [image with a redo log](image-file.md) has since fixed this, and has replaced the save at a stop and the memory reserve. The rest describes release 0.5.0.

**Found by.** A model-run review of the causes that all memory servers share. A running server has removed its image, so such a cause loses the pool.

| Cause | State |
| --- | --- |
| A panic | It [saves](restarts.md#a-panic-saves-too). |
| A failed allocation, under `RLIMIT_AS`, `RLIMIT_DATA` or strict overcommit | Fixed. It aborted the process. The allocator now unmaps a reserve of 256 MiB, raises `SIGTERM` and repeats the allocation. If that is not enough, it waits, so the memory stays until the limit is raised. |
| `SIGQUIT` | Fixed. It dumped core, and now stops a server as `SIGTERM` does. |
| A stack overflow | No input can cause one. No function of the server is recursive, and neither is a type that it decodes. It loads, serves and saves with a sixteenth of the default stacks. |
| `SIGKILL`, from the OOM killer or at the end of a grace period | Open |

**Why the last stays.** No code runs after `SIGKILL`, and it can follow `SIGTERM` by any time, however short. So the data would have to be outside the process before each write is acknowledged.

| Option | Why not |
| --- | --- |
| Regions in the shared memory of a second process | systemd, Docker and Kubernetes kill the whole control group, so it ends too. |
| Regions mapped from a file in the data directory | The kernel would write them back all the time, and a verb on a page under writeback waits for the disk, possibly beyond the silence timeout. That is a disk-based store, which registered RDMA memory cannot be. |
| Keep the loaded image until the next save is complete | It lacks every later write, so it would turn a visible loss into old values. |
| Load the part of an image that was written | It has a random part of each shard, and lacks the lease table. |

The manual gives the grace period that a save needs.

**Cost.** One comparison per allocation in every command, and 256 MiB of untouched address space in a memory server. `SIGQUIT` no longer dumps core.

**Tests.** `restarts/common_causes.rs`. `servers_that_are_all_killed_during_their_save_resume` is expected to fail.
