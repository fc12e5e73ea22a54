# A descent never passed chains of unposted inner nodes at two levels

**Found by** seed 6178 of 8,000 on 1030ad8. A scan timed out after the last fault.

**Cause.** A descent that follows left links returns to the root after 4, 8, 16 links and so on, and resumes where it was if the parent is unchanged. It remembered one
chain only. A link at a higher level replaced that record on each way down, so the descent repeated the same ten reads without end. A full pool can leave such chains.

**Fix.** A descent remembers one chain per level.

**Test.** `a_descent_passes_abandoned_chains_at_several_levels_in_linear_time` fails if only one chain is kept. The seed passes on that commit with the fix.
