# Open: slow workers can hold all copy locks of a re-replication

**Found by** a model-run test on real processes.

**How it shows.** One idle compute server with eight threads had a link of 20 Mbit/s. The re-replication of 4 × 3 GiB took 44 s instead of 12 s, and two writes of the other servers timed out.

**Cause.** The pool runs one background copy per member. Every idle worker has the same chance to start the next one, and slow workers keep theirs longest, so they accumulate all of them.
A write also waits for a group that a slow worker has in flight. Only the revocation of its lease can take that group from it.

**Attempt.** Before a copy, a worker sent up to eight probes of 64 KiB to its source and its target. It read the copy locks after each, and gave up once the pool had enough copiers, so the fastest
idle worker started. One whose last copy was on schedule sent no probe. The case above then took 11.8 s, and no write timed out.

But `a_killed_memory_server_costs_seconds_and_is_readmitted_under_load` failed: with 200 workers, the p99 after the loss rose from about 270 ms to 614 ms. We did not find out why.
The probes of all workers start together, and may delay the first copies. With fewer fast workers than members, slow ones also still copied.

**Other options.** Taking the copy lock from a slow worker leaves its groups in flight locked. A back-off after a slow group would also follow a short pause of a memory server, on all workers at once.
Revoking the slow lease, as a move does, would interrupt its own writes, and it would rejoin and copy again.

**Test.** `slow_workers_leave_the_background_copies_to_fast_ones`
