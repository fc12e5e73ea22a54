# Open: pauses just below the lease time keep locks for over 2 s

**Found by** a model-run test of the fix for [slow holders](bug-slow-holders.md). With pauses of 0.9 s, inserts wait up to 1.9 s, and one of 36 rounds on a busy machine took 2.01 s.

**Cause.** The holder ends its session after the second pause, so two pauses of 0.99 s leave no time for the takeover.

**Tried and undone.** In bf83ad5, a holder with senders ended its session once pauses had kept one leaf locked for 0.7 s. The longest insert then took 0.93 s on real processes. But one pause of 0.75 s of the whole
machine then ended the sessions of healthy holders: 140 to 179 writes per run had an unknown outcome, against none before. That needs a more common fault, and breaks the promise that an overloaded machine fences nobody.

**Not tried.** The rule needs to know whether the memory servers were paused too, before the next pause begins. Their replies do not say that.

**Test.** `a_holder_frees_its_locks_within_2_s_whatever_the_lengths_of_its_pauses` is an expected failure.
