# A thread that could not start cost a memory server its image

**Found by** a model-run test of the operator's tools. All servers have the same limits, so each case lost the pool.

| Symptom | Cause |
| --- | --- |
| With `RLIMIT_AS` or `RLIMIT_DATA` below the usage, `SIGTERM` aborted the server. | The save started a thread. The runtime maps its signal stack outside the allocator, and aborts if that fails. |
| With a limit on threads that was one short, a start removed the image and panicked. | The thread for standard output started after that removal, and a panic of the main thread saved nothing. |
| A process that could start no thread hung. | The report of that panic waited for the queue whose creation had panicked. |

**Fix.** Every thread that a server needs, those of the save included, runs before the image is removed. A panic of the main thread is followed by the save.
Only a reset, which leaves the server empty, starts a thread later.

A second model-run test found a gap of about 50 KiB of limits: if only the first thread of the save got a stack, nothing waited for it. It is now joined.
All threads also share one arena of glibc, so that the first use of a thread-local variable needs no new mapping.

Freeing the reserve of address space before a save was rejected, since the deficit can be larger. Saving on one thread would need a longer grace period.

**Cost.** Two idle threads per memory server, and the dependency `rayon-core`.

**Tests.** `servers_that_can_map_no_more_memory_save_theirs` and `a_start_that_cannot_create_a_thread_keeps_its_image`. Before the fix the second one failed at the third symptom. The second symptom was
repeated on real processes with limits of 1 to 8 threads. With the later gap, which is a race, the test failed in 2 of 3 runs.
