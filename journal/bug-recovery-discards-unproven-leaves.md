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

**Frozen leaves.** A merge had the same gap: its frozen leaf has the same bytes before and after its absorption. The merger now claims the leaf, commits the sibling and frees the leaf, all under the
lock of the sibling. A recovery keeps a frozen leaf that is not claimed, and treats a claimed one like the leaf of a split.

The first attempt did that for every leaf, and was reverted: scans behind rolling deletes timed out, and so did a load beside a shard without a backup. Those tests pass once empty leaves are
exempt, which have no entry to recover. Their range is still listed. A late downlink also must not end the claim of a frozen leaf; no test reaches that.

It costs two more commits under the lock of the sibling. A frozen leaf with entries in a shard without a backup is not absorbed, so it takes no writes, like the other leaves there.

The new schedule made the expected failure `inserts_finish_within_2_s_of_a_cut_at_a_round_trip_of_60_ms` fail before its cut, in the backlog of its slowdown. It did so on 2 of 16 seeds without this change, and its merges end
a second before the slowdown. It now lets that backlog clear first.

**What remains.** A claimed leaf whose lease was revoked or is of an earlier epoch (but see [an unused eviction](bug-refusal-understates-loss.md)) is still discarded if its right sibling is lost, until a worker has settled
the claim. It has two histories with the same surviving bytes. In one, nothing has touched its keys since. In the other, the sibling has absorbed the leaf or was rolled back, and has then
acknowledged a write to one of them, which reached only the two lost servers. No recovery can keep the leaf in the first and discard it in the second.

Only a protocol in which that write first changes a third server would tell them apart. Waiting for the settlement of every ended lease does so, and was not built: it takes seconds, which breaks the 2 s bound, and
never ends while a claim is in a shard without a backup. A record of each lock that is taken over would narrow the gap, but a promotion frees locks without one.

**Tests.** `claimed_leaves.rs`, with the seeded bugs `salvage-ignores-revocation` and `salvage-ignores-epoch`, and
`a_recovery_keeps_the_leaves_of_the_last_splits_of_a_crashed_worker`. `a_crash_at_any_point_of_a_merge_discards_no_leaf_with_a_copy` covers the merges.
`a_crash_and_a_revocation_discard_no_leaf_with_a_copy` is expected to fail.
