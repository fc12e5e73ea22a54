# `recover` discards leaves that may be correct

**Superseded.** [A later decision](unresolved-commits.md) removed the cause, and with it the uncertain leaves and the expected failures that this entry names.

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

**Two losses in turn.** An eviction ends every lease, so a second loss just after it discarded claimed leaves although no compute server had failed. But a group takes no write until it is on its new backup, so every
write since the eviction has survived. A recovery now finds the last epoch in which a lost group can have taken a write. It keeps a claimed leaf of an unmarked lease of that epoch or a later one, unless another leaf overlaps it.

Readers may have seen its range without the write that caused the split, so such a leaf is [uncertain](bug-second-loss-just-after-eviction.md): its range is listed, and `--accept-loss` keeps its entries.
Of 40 simulated runs, 17 lost 2 to 12 of 32 keys that way, and none does now. The configuration has one more field.

**What remains.** A claimed leaf is still discarded if its lease was revoked, or a planned change has ended it, and both copies of its right sibling are lost before a worker has settled the claim.
It has two histories with the same surviving bytes. In one, nothing has touched its keys since. In the other, the sibling has absorbed the leaf or was rolled back, and has then
acknowledged a write to one of them, which reached only the two lost servers. No recovery can keep the leaf in the first and discard it in the second, so that write would have to change a third server first.

| Attempt | Result |
| --- | --- |
| Keep every such leaf as uncertain. | Built. After `--accept-loss`, 37 of 400 runs with splits served a value that an acknowledged write had replaced, against none. |
| A takeover waits for the settlement of the lease. | With 32 inserts in flight, the settlement ended 6 to 31 round trips after the rollback. The wait was emulated by a fixed delay. With 10 round trips the takeover tests pass. With 40, writes resumed after 2.3 s at a round trip of 20 ms, which breaks the 2 s bound after a single fault. The real wait grows with the claims, and never ends while one is in a shard without a backup. |
| Record each lock that is taken over, on every member. | Not built, since it cannot close the gap: a move or a promotion frees locks without a takeover. A new leaf also does not name its sibling, so each record would need both fences, up to 512 bytes for each lock. |

**Tests.** `claimed_leaves.rs`, with the seeded bugs `salvage-ignores-revocation`, `salvage-ignores-epoch` and `salvage-ignores-lost-writes`, and
`a_recovery_keeps_the_leaves_of_the_last_splits_of_a_crashed_worker`. `a_crash_at_any_point_of_a_merge_discards_no_leaf_with_a_copy` covers the merges, and `a_session_between_two_losses_discards_no_claimed_leaf` the eviction.
`a_crash_and_a_revocation_discard_no_leaf_with_a_copy` is expected to fail.
