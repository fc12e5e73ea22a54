# `recover` ignored a former member of which no survivor had a start record

**Found by** a model-run test of the former members on real processes.

**How it showed.** In a rolling restart of three servers, B stopped within about ten round trips of the admission of A, and C crashed during the copies. `recover` lost 96% of the keys, although the image of B had all of them.

**Cause.** A worker recorded only the starts of the members that it reached. So A never got the record of B, and after the crash of C nothing proved that the image of B was current.

**Fix.** Before a worker votes, it copies the record of each missing member to the members that have none.

The records of *former* members are not copied to a later one. It lacks their [rollback records](bug-returning-server-reset.md), so it must not count as a witness. A former member is thus of no use once every member
that took part in its eviction is gone.

**Cost.** At most one more round trip before a vote.

**Test.** `a_new_member_is_a_witness_for_one_that_stops_before_their_first_session`.
