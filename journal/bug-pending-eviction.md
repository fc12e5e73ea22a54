# A pending eviction turned one crash into a loss

**Found by** a model-run test of membership on real processes.

**Symptom.** A memory server paused, and the only compute server died between choosing its eviction and raising the epochs.
The server resumed, and `status` showed no degraded shard. After one crash of another server the pool stopped, and `recover` listed 13 to
23% of the keys as lost.

**Cause.** The vote on the crashed server had to adopt the accepted eviction. The next configuration forgot the evicted member's
extents, although they held the only copies. `status` ignored accepted changes.

**Fix.** A configuration keeps the replicas of a removed member until their shards have two complete copies. If the next eviction would
discard the only copy of a shard, and the epoch has had no session, the workers choose `Reinstate`, which restores the previous placement. The
crashed server is then evicted as usual. `recover` does the same. `status` counts the shards of a member with an accepted removal as degraded.

| Proof that no session has run | Result |
| --- | --- |
| The proposer sees that the members are not raised yet | Not built. It is lost if that proposer dies too, and the crashed member cannot be asked. |
| A "used" word and a "closed" word | Not built. A proposer that closes the epoch and dies leaves a state that Paxos does not resolve. |
| A session has all members promise a high ballot, and `Reinstate` is valid only below it | Chosen. It is phase 1 of Paxos, with no new state. |

**Cost.** The first sessions after an eviction take one more round trip. In that epoch, a worker that joins during a planned change
serves no reads until the change is installed, for at most about 1 s. The configuration has a new field.

**Limit.** In a pool of three, the pending eviction leaves two members. If the crashed one stays silent, the other cannot decide alone. The pool
stops without a loss until that server restarts, or until `recover --force`.

**Tests.** `scenarios/salvage/former_members.rs`: `the_pool_survives_a_crash_beside_a_pending_eviction`, `a_recovery_reverses_a_pending_eviction`,
`an_eviction_is_not_reversed_after_a_session`, `status_counts_the_shards_of_a_pending_eviction_as_degraded`.
