# Design review

## Problem

The code had been tested by faults and by seeds, and never read as a whole by someone who had not
written it. The review read the request path of `farleaf-tree`, `farleaf-pool` without most of
`cluster`, `farleaf-fabric` and the client, and looked for waits without an end, queues without a
bound, and panics that input can reach. The other crates were searched only: for duplicates, unused
functions and dependencies, `unsafe` and names.

## Faults

The first two need a pool in which some shards have no room for a backup. Such a shard stays
unwritable for a whole session, which is much longer than the waits for it were designed for.
`scenarios/degraded.rs` builds that pool by a drain and a lost server.

| Fault | Cause | Fix |
| --- | --- | --- |
| Writes to *every* shard stopped for good. Of 3,000 overwrites of distinct leaves 209 succeeded, and of the next 3,000 none. | The task of a leaf took one of a bounded number of positions, locked the leaf, and only then waited for its shard. | It waits for the shard first. 1,106 succeed in each round. |
| Memory grew with every write to such a leaf. | A write that had timed out stayed in the queue of its leaf, with its key and value, and no longer counted as pending. | The timeout check drops those writes. It runs only after a request has timed out. |
| `max_node_entries` near `usize::MAX` overflowed the commit budget. | A multiplication. | It saturates. `scenarios/limits.rs` also covers the largest scan limit and timeout, which were handled correctly. |
| A worker kept an empty record of each lease that had only asked it for a lock. | Records are removed when the stream to the peer ends, and there was no such stream. | A release creates no record. It has no test of its own. |
| A repeated `add NEW --replace OLD` failed once `OLD` had left. | The pool does not remember drained addresses. | It succeeds if `NEW` is a member, unless `OLD` reaches a member under another name: the operator would then stop that member. |

## Structure

- Reads of overflow values were in `write/`, so a lookup called into the write path. They are in
  `read/overflow.rs`. The read path now enters `write/` only when it needs a lock.
- `write/leaf.rs` and `write/bulk.rs` each held half of the commit budget. It is in `write/budget.rs`.
- A scan started through a function that only spawned another. Inline paths became imports, and
  `farleaf-pool` lost an unused dependency.
- No file is above 500 lines, and no public function is without a caller. Each `unsafe` block is a
  prefetch, a view of the memory server's mapping, or `pre_exec`, and states its argument.

Left as it is:

- An insert is cloned once, from the pending table into its operation. The table must keep it to run
  it again in the next session, and keys and values of up to 24 bytes need no allocation.
- `farleaf-audit` repeats the process launcher and the checkers on purpose.
- `farleaf-chaos` depends on all of `farleaf-bench`, for its launcher, units and charts.
- `max_node_entries` is a public option that only tests need. With it a few hundred keys make a deep
  tree, so that splits and merges of inner nodes are common. It is off because it wastes memory.

## Open

- **Inserts still stall a pool that has shards without a backup.** In the same pool, rounds of 12,000
  inserts had 4,427, 4,427, 717 and then 0 successes. The probable cause is that a new node stays
  locked until it is posted, that its parent may be in an unwritable shard, and that all writes wait
  once too many nodes are unposted. An allocation can also wait for such a shard, if all 16 tables
  that it probes first are in one. Abandoning those posts would keep writes going, at the price of
  ever longer chains of left links.
- A load or a range delete that has timed out keeps its task until its shard is writable. The task
  holds no entries, but nothing bounds the number of such tasks.
- A read that is sent to the holder of a leaf waits behind the queued writes of that leaf, and so for
  the backup of its shard.
- Requests that run again after a lost session start in the order of their indexes in the pending
  table, and not in the order of their arrival.
