# After a suspend, `serve` applies an abandoned write

**Found by** an independent, model-run test of what Farleaf assumes about its dependencies. It imitated the suspend by a pause and a preloaded clock.

**Symptom.** A write whose client had given up 3 s before a newer write overwrote that one after the resume.

**Cause.** Timeouts used `CLOCK_MONOTONIC`, which stands still during a suspend. The worker joined again and repeated the write, whose deadline seemed not to have passed. The close of the client arrives only with its next retransmission.

**Fix.** The clock of every worker is `CLOCK_BOOTTIME`. `serve` keeps `Instant` for its connections, because the library takes that type. So when the two clocks move apart, it cancels all commands and closes all connections. That also discards the commands that a client retransmits after the resume. The cost is one more read of a clock per poll.

**What stays open.** A hypervisor can stop every clock of its guest. The guest then sees only that its lease has ended, as in any failover, and failing all writes at each failover would be worse.

**Test.** `test_no_write_from_before_a_suspend_runs_after_it`.
