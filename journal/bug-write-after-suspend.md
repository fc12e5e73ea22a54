# After a suspend, `serve` applies an abandoned write

**Found by** an independent, model-run test of what Farleaf assumes about its dependencies. It imitated the suspend by a pause and a preloaded clock.

**Symptom.** A write whose client had given up 3 s before a newer write overwrote that one after the resume.

**Cause.** Timeouts used `CLOCK_MONOTONIC`, which stands still during a suspend. The worker joined again and repeated the write, whose deadline seemed not to have passed. The close of the client arrives only with its next retransmission.

**Fix.** The clock of every worker is `CLOCK_BOOTTIME`. `serve` keeps `Instant` for its connections, because the library takes that type. So the worker adds a suspend to the age of every `Instant` before it. After a suspend of 0.5 s or a third of the timeout, `serve` also cancels all commands and closes all connections. That discards the commands that a client retransmits after the resume, which TCP does up to twice the length of the suspend after it first sent them. The cost is one more read of a clock per poll.

## When every clock stands still

A hypervisor can stop `CLOCK_BOOTTIME` too. The guest then saw only that its lease had ended, as in any failover, and repeated the write.

**First fix: the clock in the handshake.** The worker compared the clock of a memory server between two handshakes, and opened a connection every 5 s so that drift could not hide a stop. It assumed that a long stop forces a new handshake. An independent, model-run test of clients showed two ways in which it does not:

| Trigger | Late writes | Why no handshake followed |
| --- | --- | --- |
| The stop begins during a failover | 9 of 16 runs | The next session uses spare links from before the stop. |
| The memory servers are paused too | 5 of 6 runs | A waiting heartbeat renews the lease. |

A stop below the lease timeout of 1 s was a known third way.

**Fix: the clock ahead of the replies.** A write can follow a newer one [only by a reply](bug-abandoned-writes.md#cancellation) that a server has produced after the newer one began, and the engine checks its deadlines before it uses a reply. So the time of the server must arrive with that reply, whatever happens to leases and links. A server reads its clock after it has executed frames, and puts a *clock notice* of 8 bytes ahead of their replies, unless it has sent one within 10 ms. The client asks for notices by a flag in an unused byte of the handshake, so no format level is needed, and earlier releases neither send nor receive any.

A server takes each reading after the client has sent the request. So the local clock has reached at least the send time of any earlier request, plus 90% of the time that the server has counted since its reading. The driver moves its clock forward to that bound. The other tenth is the most that Linux slews a clock. The rule has no threshold: a server that runs even faster only speeds up the worker's clock, by steps that are too small to close a connection. The probe connections are gone.

The time of a server counts from the boot of its machine, and the handshake names that boot. So a restart of the servers during the stop hides nothing.

| Option, none of them built | Why not |
| --- | --- |
| Fail all writes when a lease ends | Every failover would fail them, and a stop need not end a lease. |
| The age of the ended lease in the lease table | Another worker removes that row during the stop. |
| A probe before each session | It closes the first trigger only. |
| A call that returns the time, in each ping | A write can get its lock between two pings. |
| The clock in every reply | It changes the frame format, and costs 8 bytes per frame for a precision that no timeout needs. |
| The wall clocks, after a reboot | One server with a wrong date would close all connections. |
| Close all connections after every stop | The live migration of a virtual machine would close them. |

**What failed.** The first test passed without the fix, since rustix calls the vDSO and so bypasses a preloaded `clock_gettime`. The worker now calls libc.

The first fix began with 0.1% of drift and no minimum. An independent, model-run test then made an ordinary failover close all connections, by a stop of 0.15 s that was 15 s old, and by one memory server whose clock ran 1% fast.

We had rejected a clock in the replies, because "its reply still follows the frame that ran late". That was wrong: the first frame after a stop can take a lock, but only a later one commits.

**Results.** The scripts of the two triggers gave no late write in 6 and 4 runs. No connection was closed with the clock of one server at a rate of 0.9, 1.08 or 1.5, or by stops of 0.15 and 0.45 s. A stop of 0.8 s was measured as 0.72 s, and closed the connections.

**Cost.** At most 800 bytes per second and link, and one more read of the clock per send of a memory server. Five alternating runs of `farleaf bench --entries=2M --rate=500k --memory-servers=3 --compute-servers=2` took a median of 8.1 µs of CPU per operation before (6.9 to 8.6) and 8.3 µs after (7.4 to 8.3). In an overload, at `--rate=2M`, it was 2.8 µs (2.0 to 3.0) and 2.6 µs (2.3 to 2.7). Both differences are within the noise. A stop of 0.6 to 1 s now closes the connections of `serve`.

**Limits.** A tenth of the time between two notices is not counted. No stop is found if the clocks of all memory servers stand still too, which no clock in the pool can show, or if all of their machines reboot or are replaced during it, or if all run an earlier release.

**Tests.** `tests/clients/test_suspend.py`, with an expected failure for the limit, `a_clock_notice_advances_the_clock_before_its_reply_is_used`, and that of `server_clocks.rs`.
