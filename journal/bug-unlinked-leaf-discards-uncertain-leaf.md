# Open: the unlinked leaf of an old split discards a later uncertain leaf

**Found by.** A simulator test of the fix for [an unfinished readmission](bug-unfinished-readmission-discards-claimed-leaves.md).

**How it showed.** A member stopped during splits, returned, and stopped again during its copy with overwrites in flight. Another then crashed.
On 3 of 16 seeds, the accepted loss dropped 49 to 63 of 2,000 keys, although every group had a copy.

**Cause.** The new leaves of a rolled-back split stay claimed until every shard has a backup. The second stop makes their old leaf uncertain. Each then counts as a possible later write to the other, so both are discarded.

**Failed attempt.** Keeping the claimed leaves served 11 and 14 stale values on two of those seeds.

**Test.** `commits_in_flight_at_both_stops_of_a_member_lose_no_key` is expected to fail.
