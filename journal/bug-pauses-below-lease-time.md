# Bug: pauses just below the lease time kept locks for over 2 s

**Found by** a model-run test of the fix for [slow holders](bug-slow-holders.md). With pauses of 0.9 s, inserts waited up to 1.9 s, and one of 36 rounds on a busy machine took 2.01 s.

**Cause.** The holder ended its session after the second pause, so two pauses of 0.99 s left no time for the takeover.

**Tried and undone.** In bf83ad5, a holder with senders ended its session once pauses had kept one leaf locked for 0.7 s. But one pause of 0.75 s of the whole
machine then ended the sessions of healthy holders: 140 to 179 writes per run had an unknown outcome, against none before.

**Rejected.** A memory server could add up the gaps between the frames of a lease. It knows nothing of locks, so a `Worker` that is polled rarely would lose every lease.
A waiter could revoke a holder that does not answer, but an overloaded holder looks the same.

**Fix** (`delegation/pauses.rs`). After the first pause the holder cannot know whether a second one follows, and during that one it cannot act. So it leaves the decision to the memory servers, which
count only their own running time. Once pauses have kept a leaf locked for 0.6 s, its first frames shorten its lease to 0.4 s with the new call `LimitTimeout`. The next sample without a pause restores it.
Pauses below 0.4 s end the session after 1.1 s, provided that the holder has had a whole interval to unlock its leaves.

Over 18 patterns of pauses in the simulator, the longest insert takes 1.11 to 1.66 s.

**Cost.** One control call in the wire format, and none of it on the path of a request. A pause of 0.6 s or more that is followed within 150 ms by one of 0.4 s now ends the lease of a holder.

**Limit.** The rule needs a sender that the holder has seen. One that first writes during a pause is seen two round trips later.

**Tests.** `a_holder_frees_its_locks_within_2_s_whatever_the_lengths_of_its_pauses`, `one_pause_of_a_holder_or_of_the_whole_machine_ends_no_session`
and `a_limit_shortens_the_lease_timeout_and_never_lengthens_it`.
