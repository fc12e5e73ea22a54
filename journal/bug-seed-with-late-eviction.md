# A seed lost a server of a pool of two

Seed 1682 failed in CI with a stopped pool. In its rolling upgrade, a vote [evicted the last restarted server](bug-last-member-evicted-after-restart.md) 0.1 s after its return, just after the simulator had seen a healthy pool. The next episode then wiped one of the two members, which no pool of two survives without an operator.

The simulator promises each episode a pool that tolerates a loss, and between ordinary episodes it already waits for the readmission after such an eviction. It now does so in an upgrade too, and only if the epoch has risen, so no other seed changes.

## The needless eviction

**Cause.** A vote rests on a connection that failed before it began, and can wait for its quorum for hundreds of milliseconds. The reply of a silent member cancels the vote, but a member that has restarted cannot reply on the old connection.

**Fix.** The proposer connects to each such member once more, beside the reads that precede its ballot. If one answers in the same epoch, the worker joins anew and evicts nobody.

**Cost.** One connection per suspect, and no further round trip if it is refused. If it gets no answer, the ballot starts up to 20 ms and 12 round trips later.

**Limit.** A member that returns after that probe, during the round trips of the ballot, is still evicted. No protocol can exclude that, since a proposer knows only the past.

**Test.** `a_member_that_returns_during_the_vote_is_not_evicted`, with the seeded bug `evict-verifying-member`.
