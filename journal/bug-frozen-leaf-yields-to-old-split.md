# An accepted loss can drop keys of a leaf that was being merged

**Superseded.** [A later decision](unresolved-commits.md) removed the cause, and with it the uncertain leaves and the expected failures that this entry names.

**Found by** a model-run test of the fix for [overlapped leaves](bug-accepted-loss-drops-overlapped-leaves.md).

**How it shows.** Of five members, one stops, a second stops during inserts, a third during deletes and their merges, and a fourth crashes.
In 3 of about 40 runs, `recover --accept-loss` dropped 2 to 6 acknowledged keys, all in listed ranges.

**Probable cause,** from the code. The rule that tells the new leaves of a lock holder's split from older, rolled-back ones does not apply to a frozen leaf. So that leaf gives up the range
of any claimed leaf that overlaps it. The dropped leaves were not inspected.

No fix was tried. One could keep a frozen leaf that a current leaf links, but a wrong rule here serves replaced values.

**Test.** The expected failure `a_frozen_leaf_keeps_the_range_of_an_earlier_rolled_back_split` shows that rule.
