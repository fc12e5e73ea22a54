# Bug: an overloaded machine ended the leases of its holders

**Found by** `overload_evicts_no_server_and_fences_no_worker`, at a load average of 130 on 32 cores.

**Cause.** The scheduler prefers the memory servers, which mostly sleep. So they ran on time while the timers of every busy worker were late, and the
[rules for paused holders](bug-pauses-below-lease-time.md) shortened or ended leases, although no other worker was any faster.

**Fix.** Only a waiter whose own timers and reads are punctual ends a lease. The first fix, which that has replaced, required a sender whose delay was below an eighth of the pause:

| The command of that test, with about 5% of one core | Runs that lost a session |
| --- | --- |
| Before | 4 of 4 |
| With the condition on the request for expiry | 1 of 4 |
| On the short lease too | 0 of 8 |

**Cost.** A paused holder whose senders are all starved can keep its locks for over 2 s. One that is starved much more than a sender still loses its lease.

That cost stays. A starved waiter cannot tell whether the holder is paused or starved like itself, and the first row of the table shows what a guess costs. The lease of a holder that has crashed expires without any waiter.

**Tests.** `workers_that_are_all_starved_keep_their_sessions`, and the expected failure `a_paused_holder_frees_its_locks_within_2_s_for_a_starved_waiter`.
