# Open: `recover` discards leaves that may be correct

**Found by.** The design of the recovery; a model-run test of restarts measured it.

**How it showed.** After a compute server was killed during inserts and two memory servers were lost, 253 to 575 of 30,000 keys
were listed as lost although their leaf had a copy.

**Cause.** A split writes its new leaves, links them by the commit of their right sibling, and later marks them as linked. If that
sibling is lost in between, the leaf has the same bytes whether the commit took place or not. If it did not, the sibling may
have been rolled back and its keys changed since, so keeping the leaf could serve old values.

**Fix.** The sibling can change only after its lock has left the lease that claimed the leaf. That takes a revocation or a later
epoch, and both are now recorded. A worker that has revoked a lease on all members marks its slot on all of them before it takes a
lock. A recovery stores the last epoch that could have a session. It keeps the claimed leaves of the unmarked leases of that
epoch, unless a surviving sibling overlaps them. If such a split was not committed, its writes have an unknown outcome, so they may take effect.

A flag that `Revoke` sets was rejected: when two servers die together, workers revoke each other on the survivors, and no such
revocation completes. The left link of a frozen leaf counts as a proof too, since only linked leaves are frozen.

**Cost.** One more round trip before a worker takes its first lock from an ended lease, or sends its writes elsewhere. The layouts of
the scratch slot and of the configuration have one more field each.

**What remains.** Three kinds of leaf are still discarded if their right sibling is lost: a frozen one, and a claimed one whose lease
was revoked or is of an earlier epoch (but see [an unused eviction](bug-refusal-understates-loss.md)), until a worker has settled the claim. Each has two histories with the same surviving bytes.
In one, nothing has touched its keys since. In the other, the sibling has absorbed the leaf or was rolled back, and has then
acknowledged a write to one of them, which reached only the two lost servers. No recovery can keep the leaf in the first and
discard it in the second. Only a protocol in which that write first waits for the leaf to be freed would tell them apart.

| Leaf | Design | Result |
| --- | --- | --- |
| Frozen | The merger claims the leaf, commits the sibling and frees the leaf, all under the lock of the sibling. A recovery then treats it like the leaf of a split. | Built in the commit "Claim a leaf before its absorption, and free it under its sibling's lock", and reverted. No crash point of a merge discarded a leaf, and the random losses passed. But the sibling is locked for three commits instead of one. Both tests of a scan behind rolling deletes then failed, and so did one of a load beside a shard without a backup, where a frozen leaf can no longer be absorbed. That trades timeouts in plain use for a few leaves after two losses. |
| Claimed | Writes wait for the settlement of every ended lease. | Not built. That takes seconds, which breaks the 2 s bound, and never ends while a claim is in a shard without a backup. |

**Tests.** `claimed_leaves.rs`, with the seeded bugs `salvage-ignores-revocation` and `salvage-ignores-epoch`, and
`a_recovery_keeps_the_leaves_of_the_last_splits_of_a_crashed_worker`. `a_crash_at_any_point_of_a_merge_discards_no_leaf_with_a_copy` and
`a_crash_and_a_revocation_discard_no_leaf_with_a_copy` are expected to fail.
