# The documented stops of a pool

**Found by** a review of "Limits" in [the manual](../docs/operations/runbooks.md). None of them loses data or gives a wrong answer, and none was changed.

| Stop | Is it necessary? | Test in `membership/` |
| --- | --- | --- |
| Two members are unreachable | For the shards that they share, yes. The others could stay readable, but any two members share shards, and those may have the root. It is a choice that keeps one lease on all members. | `limits.rs` |
| The only complete copy is unreachable | Yes for its shards: an eviction would lose them. The others stop for the reason above. | `the_only_complete_copy_is_not_evicted` |
| One of two members is silent | Yes. Each could be cut off from the other, and both would go on. | `limits.rs`, `two_partitioned_members_do_not_evict_each_other` |
| No room for a backup | Yes. A write with one copy would not survive a loss. | `shards_without_room_for_a_backup_stay_readable_until_a_server_returns` |
| All others have restarted, and one member is silent | Yes, or [old images](bug-unverified-images.md) would be served. | `a_member_that_is_lost_while_all_others_move_is_replaced_by_a_forced_recovery` |
| A recovery is interrupted | Yes. The tree may lack its inner nodes, and only the operator has the options for the next run. | `limits.rs` |
| One process cannot reach one member | For the shards of that member, yes. An eviction would let one bad link cost the pool a copy. The other shards stop by the same choice as in the first row. | `one_bad_link_evicts_nobody` |
| All members restart empty | Yes. Every key would read as absent. | `formatting.rs`, `pool_identity.rs` |

**A dead member that was once not evicted for 35 s** after others had moved is most probably the fifth row, since a move is a restart. Its log was not kept. In 1,500 random simulated runs in which
members moved and had a session, the next lost member was always evicted within 5 s (`a_member_that_is_lost_after_random_moves_is_evicted`).
