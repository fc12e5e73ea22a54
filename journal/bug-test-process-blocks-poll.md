# A test of long computations lost its lease beside the other library tests

**Found by** a CI run. `polls_stay_short_while_a_full_pool_refuses_inserts_into_many_leaves` failed in 5 of 12 runs of the suite on 32 cores.

**Cause.** In both timed failures, one poll took 1.1 and 1.7 s, of which under 0.2 s was CPU time. A lease must end after such a pause. Alone in its process, the test passed 32 of 32 runs on a busy host.
The thread most probably waited for the lock of the address space, while other tests mapped and prefaulted their memory servers. We did not trace the kernel.

**Fix.** Both tests of `long_computations.rs` run in a process of their own. Their workloads, limits and assertions are unchanged.

## The other tests

The same cause can end the lease of any test whose cluster is in the test process. Two probe threads in that process slept for 5 ms in a loop, and one of them also mapped, wrote and unmapped a page.
Each program ran once, with 32 test threads on six cores of a busy host.

| Program | Longest iteration with only the sleep | With the mapping |
| --- | --- | --- |
| `library` | Below 50 ms | 128 ms |
| `server` | Below 50 ms | 137 ms |

The tests also compete for cores. With 32 test threads on three busy cores, and pauses of the process of 50 to 150 ms, one test lost its lease and one had no `MGET` finish in time.

**Fix.** CI runs each test in a process of its own, and at most four at once in the crates that read a clock. An earlier runner script allowed three in one process. That reduces the contention, and changes no workload, limit or assertion.
One at a time would remove it, but `library`, `server` and `commands` then took 764 s together on six shared cores.
