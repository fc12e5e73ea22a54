# A refused `recover` listed fewer lost keys than the accepted one

**Found by.** A model-run repetition of the script for a [stale tail](bug-stale-tail-after-recovery.md), on a busy host.

**How it showed.** One of three servers crashed, and a second one just after the eviction was chosen. `recover` refused, with a list of lost ranges.
`recover --accept-loss` then gave up 12 to 212 more keys, in 14 of 30 runs. Its own list had them all, but the operator had accepted the first.

**Cause.** The eviction was chosen and not installed. The refused run read the old epoch, and counted the [claimed leaves](bug-recovery-discards-unproven-leaves.md) of its leases.
The accepted run installed the eviction, took that epoch for the last one with a session, and so discarded those leaves.

**Fix.** A session has every member promise a high ballot before it starts in the epoch of an eviction. If no survivor has, the recovery goes back one epoch, and keeps
the leaves. Like a reinstatement, it proposes that only in a lower ballot. Other epochs have no such promise, so while any change is accepted and not installed,
a refused run counts no leaf that only its lease proves. It can therefore list more than is lost.

**Cost.** One round trip in `recover`.

**Tests.** `an_eviction_without_a_session_discards_no_claimed_leaf`, with the seeded bug `salvage-counts-unused-epoch`, and
`a_refused_recovery_promises_no_entry_that_an_accepted_admission_costs`.
