# `recover` ignored a former member of which no survivor had a start record

**Found by** a model-run test of the former members on real processes.

**How it showed.** In a rolling restart of three servers, B stopped within about ten round trips of the admission of A, and C crashed during the copies. `recover` lost 96% of the keys, although the image of B had all of them.

**Cause.** A worker recorded only the starts of the members that it reached. So A never got the record of B, and after the crash of C nothing proved that the image of B was current.

**Fix.** Before a worker votes, it copies the record of each missing member to the members that have none.

**The same loss for former members.** Their records were at first not copied, since a later member lacks the [rollback records](bug-returning-server-reset.md). A second model-run test showed the price. With unequal capacities,
each small member can restart gracefully while a large one is stopped. The last witness is then the server whose crash makes the stopped one needed, and `recover` lost 28% of the keys.

Before a vote or a session, a worker now gives each member that lacks the record of a former member the rollback records and the certificates of a witness, and then that record. It does not if the witnesses disagree.

**Cost.** At most one more round trip before a vote. After an admission while shards lack a backup, the first leases read 60 KiB and take up to three more round trips.

**Tests.** `former_members/witnesses.rs` and `a_new_member_is_a_witness_for_one_that_stops_before_their_first_session`.
`a_copy_raises_the_overflow_epoch_of_its_target_and_never_lowers_it` and `copied_records_that_find_no_free_word_raise_the_overflow_epoch` fail if a copy omits the overflow epoch.

A model-run review found that the test of the copied records had lost its bound of 1 to 499 listed keys, and at first passed without the copy. Its witnesses restart empty, since an image has the records. An empty member can become
the backup of other shards than before, so the crash then destroys last copies: 56 to 714 of 2,000 keys, also without any commit. The bound now applies to the other keys, of which 21 to 161 are listed. A run with the original
witnesses must list each of those too, and may list only keys within one leaf's length of an interrupted put.

Without the copy of the rollback records, a value changes on all 16 seeds. Without that of the certificates, 12 seeds list more leaves. No test overflows the table during the copy.
