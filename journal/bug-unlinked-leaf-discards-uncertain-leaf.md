# The unlinked leaf of an old split discarded a later uncertain leaf

**Superseded.** [A later decision](unresolved-commits.md) removed the cause, and with it the uncertain leaves and the expected failures that this entry names.

**Found by.** A simulator test of the fix for [an unfinished readmission](bug-unfinished-readmission-discards-claimed-leaves.md).

**How it showed.** A member stopped during splits, returned, and stopped again during its copy with overwrites in flight. Another then crashed.
On 3 of 16 seeds, the accepted loss dropped 49 to 63 of 2,000 keys, although every group had a copy.

**Cause.** The new leaves of a rolled-back split stay claimed until every shard has a backup. The second stop makes their old leaf uncertain. Each then counted as a possible later write to the other, so both were discarded.

**Failed attempt.** Keeping the claimed leaves served 11 and 14 stale values on two of those seeds.

**Fix.** A former backup lacks no commit. So if its leaf still has the range of a claimed one, and neither is frozen, that split was never committed. The uncertain leaf then stays whole, unless one of the claimed leaves stays.

**Cost.** One bit of a restored allocation table names the role of its source.

**Tests.** `commits_in_flight_at_both_stops_of_a_member_lose_no_key` and `a_claimed_leaf_can_have_a_later_write_only_beside_a_former_primary_that_its_lease_may_have_locked`.
