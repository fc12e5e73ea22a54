# After a suspend, `serve` applies an abandoned write

**Found by** an independent, model-run test of what Farleaf assumes about its dependencies. It imitated the suspend by a pause and a preloaded clock.

**Symptom.** A write whose client had given up 3 s before a newer write overwrote that one after the resume.

**Cause.** Timeouts used `CLOCK_MONOTONIC`, which stands still during a suspend. The worker joined again and repeated the write, whose deadline seemed not to have passed. The close of the client arrives only with its next retransmission.

**Fix.** The clock of every worker is `CLOCK_BOOTTIME`. `serve` keeps `Instant` for its connections, because the library takes that type. So when the two clocks move apart, it cancels all commands and closes all connections. That also discards the commands that a client retransmits after the resume. The cost is one more read of a clock per poll.

## When every clock stands still

A hypervisor can stop `CLOCK_BOOTTIME` too. The guest then saw only that its lease had ended, as in any failover, and repeated the write.

**Fix.** The last message of the handshake carries the clock of the memory server. If that has advanced more than the worker's own since an earlier handshake, the worker adds the difference to its clock before it sends a frame on the new connection. Its requests then time out, and `serve` handles the stop like a suspend. The difference excludes both round trips. It counts only if it exceeds 0.5 s, and a tenth of the time between the handshakes, which is the most that Linux slews a clock. To keep that time short, a worker repeats the handshake with one of its servers every 5 s. The field was unused, so releases up to 0.6.0 ignore it and send none.

| Option, none of them built | Why not |
| --- | --- |
| Fail all writes when a lease ends | Every failover would fail them. |
| The age of the ended lease in the lease table | Another worker removes that row during the stop. |
| Handshakes without the periodic one | After a day, drift could explain a stop of hours. |
| The server's clock in every reply | It needs a new wire version, and its reply still follows the frame that ran late. |

**What failed.** The first test passed without the fix, since rustix calls the vDSO and so bypasses a preloaded `clock_gettime`. The worker now calls libc.

The first fix allowed 0.1% of drift and had no minimum. An independent, model-run test then made an ordinary failover close all connections, by a stop of 0.15 s that was 15 s old, and by one memory server whose clock ran 1% fast.

**Cost.** One short connection per worker every 5 s. In a stop of 8.0 s, the worker measured 7.98 s, and no server was evicted.

**Limits.** A stop that is shorter than the lease timeout, 1 s by default, ends no lease and is not counted, so a write can be that much later. A failover within 10 s after such a stop of over 0.5 s closes the connections needlessly. Each of the last probed servers that restarts during a stop adds 0.5 s to the shortest one that is found. None is found if all restart, or run a release up to 0.6.0.

**Tests.** `test_no_write_from_before_a_suspend_runs_after_it`, for both kinds of stop, and those of `server_clocks.rs`.
