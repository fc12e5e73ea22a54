# The member that started last was evicted after a restart of the pool

**Found by.** A model-run test of the operator's tools.

**How it showed.** All members stopped gracefully, and the last one started 3 s after the others. A `status` just then led to its eviction in 7 of 8 runs. No key was lost.

**Cause.** A waiting worker reports the missing member, and its eviction is refused while [the images are unverified](bug-unverified-images.md). The first process that reached all members
lifted that refusal. The worker then evicted the member for a connection that had failed up to 400 ms earlier.

**Fix.** A vote that began with unverified images evicts nobody, unless another server has the address. Once the refusal is lifted, the worker joins anew.

**Cost.** One more round trip before the vote of a joining worker, if all other members run from images.

**Limit.** A member that is verified between the last failed connection and the start of the vote can still be evicted, like any member that returns at that moment.

**Test.** `the_member_that_starts_last_is_not_evicted_once_it_has_answered`, with the seeded bug `evict-verifying-member`.
