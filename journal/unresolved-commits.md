# Unresolved commits, and the export of a recovery

**Problem.** `recover --accept-loss` dropped acknowledged entries of which a server had a copy. Four rounds of narrower rules each left another case:
[overlapped leaves](bug-accepted-loss-drops-overlapped-leaves.md), [a frozen leaf](bug-frozen-leaf-yields-to-old-split.md), [leaves of two evictions](bug-leaves-of-two-evictions-exclude-each-other.md)
and [unproven leaves](bug-recovery-discards-unproven-leaves.md). In each, two histories leave the same bytes, so no rule can choose.

**Causes.** There were two.

1. A shard without a backup served and rolled back the commits that were in flight at the eviction. Later writes then built on one outcome, while the former member had the other.
   Certificates, a rollback log, uncertain leaves and their overlap rules tried to reconstruct what had happened.
2. Where a group had no copy at all, the salvage freed every leaf that it could not prove current.

## Decision

1. A leaf with an unresolved commit is not used until it has a second copy. A former replica is then exact, and the left links select the leaves.
2. The salvage exports the entries that it can neither keep nor prove obsolete, before it frees a node.

| Option | Result |
| --- | --- |
| Serve the unresolved leaves, list every locked leaf of a former member, and export the overlapping ones | Not built. Reads stay available, but one crash after graceful stops still loses ranges, and their entries need a restore. Pools of 0.5.0 get this treatment. |
| Serve them, and block only the writes to the new leaves of their splits | Not built. Those leaves are in other shards, so it needs the same unavailable state. |
| Keep the unproven leaves in the tree | Built for 0.5.0: 37 of 400 runs served a replaced value. So they go to the export, and the operator decides. |
| A read of an unresolved leaf waits, as it does for a copy | Rejected on reading the scheduler. Reads of one member are a queue, and a lock attempt keeps its permit, so one leaf would stop a worker. |
| **An unresolved leaf reads as no bytes and is always locked** | Chosen. Every caller already handles a torn read and a busy lock. A read fails at once if a fresh route leads there. |
| Every marked node is unavailable | Rejected. One mark on the root would hide all keys. Inner nodes are rebuilt anyway, and either version of a table is true. |
| Keep the lock of an ended lease until the shard has a backup | Rejected. The lease would never count as rolled back. A mark replaces the lock instead, so both directions share one check. |

Two more options were reviewed later, to make those leaves readable.

| Option | Result |
| --- | --- |
| Let lookups see the version before the commit, if the former member was the backup | Rejected. The former backup has only the later version. After a second loss, a write would take effect long after the recovery of its lease, which `assert_unchanged_values` forbids. |
| Store the served image of each such leaf on another member | Not built. It is the only exact way: a version that clients have seen needs two copies, or a second loss must list its range. It needs a new format, and a third source in the salvage. |

`every_key_is_readable_while_shards_have_no_backup` is the expected failure.

The mark that replaces a lock names its lease. The worker of that lease knows which of its commits were acknowledged, and removes the other marks. That does the job of a certificate without a table.

**Cost.** The unresolved leaves of a shard without a backup are unreadable, and a dump fails, until a server is added or returns. A killed worker leaves more of them: all leaves that it had locked, and those
that it wrote since its last tick. During a re-replication, the reads of a shard that has lost its backup take one more verb, as those of a promoted shard did.

## Wrong guesses

- A claim in a table without a backup had never reached the table, because the old rule kept all unlinked claims. Without that rule its settlement waited for the whole session, ahead of the merges of
  that lease. The settlement now skips such claims.
- The first random test ran each seed with two last victims. It needed 672 seeds to catch a missing export, since an entry must vanish in both runs. With all victims it needed 126,
  and still missed the use of an unresolved leaf in 300, since few seeds let two evictions finish. It now stops at a random commit, and a third of its seeds wait for each eviction. Both bugs show within 23 runs.
- The first export omitted the replica on an evicted server whose successor was lost too. Such a group is now restored with every node unproven. Its nodes then jump to a distant generation, since
  the lost replicas may have used the next ones.

## Tests

On real processes, the history that lost keys in 3 of 26 attempts lost none in 30, and none in 28 more that also deleted the data directory of the crashed server. In 11 attempts release 0.5.0 ran
the stops, and this one the recovery. Ten of those exported entries, and all had every key right after a restore of the export.

`salvage/double_losses.rs` stops or crashes members at random moments of splits, merges and range deletes, interrupts the recovery, and compares every key. Its oracle for "had a copy" needs no knowledge of
the format: the same history runs with each last victim, and an entry may vanish in at most one of those runs. `former_members/unresolved_leaves.rs` covers the unavailable state, and
`a_crash_and_a_revocation_drop_no_entry_with_a_copy` the export and its failure.
