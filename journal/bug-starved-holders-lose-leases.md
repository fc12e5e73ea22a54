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

## Open: holders with less than a tenth of a core

The same test failed twice more, at load averages of 124 and about 110. Six copies of its command at once on four busy cores lost a session in 16 of 18 runs, and one copy on those cores in none of 8.

All 36 lost sessions were revocations by a waiter, of holders that reported pauses of 40 to 180 ms. The scheduler also prefers a worker that mostly waits, so that one is punctual. The holder has run for less than
100 ms of the last second, as one does that a signal or a CPU quota pauses, and the 2 s bound on locks requires the revocation of those.

| Attempt | Runs of the command that lost a session | `late_holders.rs` |
| --- | --- | --- |
| None | 16 of 18 | It passes. |
| A holder keeps its lease if its pauses are at most 250 ms and it has answered the waiter within the timeout. | 0 of 12 | Four tests fail, with inserts of up to 10.8 s. |
| A waiter with a backlog revokes no holder that answers. | Not built | A paused holder causes such a backlog, so the bound would no longer hold under load. |
| A smaller share than a tenth | Not built | It only moves the load at which this happens. |

So the rule and the test are unchanged. The test needs a tenth of a core for each worker. CI runs at most three other tests beside it, and both failures had other builds and tests on the host.

**Tests.** `workers_that_are_all_starved_keep_their_sessions`, and the expected failure `a_paused_holder_frees_its_locks_within_2_s_for_a_starved_waiter`.
