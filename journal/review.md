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
- `write/leaf.rs` and the loads each held half of the commit budget. It is in `write/budget.rs`.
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

## Second review: the changes since 0.1.0

It read the new read path and cache, delegation, handoff and mailboxes, rounds, suspicion, votes and planned
changes, range deletes, loads, long scans and the RESP scheduler. Of the benchmark it read the page checks
and the log of own writes only. It found one wrong answer.

| Fault | Cause | Fix |
| --- | --- | --- |
| A delegated put took effect twice: a delete found its key, and the key was present afterwards. | The put and the delete were in one batch and left an empty block unchanged. A commit without a difference only confirmed its lock, and did not wait for the mark. The holder then failed before the mark was stored, so the sender ran the put again. | That commit waits for the mark too. `a_write_that_only_a_delete_has_seen_is_applied_once` fails without it. |

The wait costs a contended insert nothing measurable: over 40 simulator seeds, the mean p99 was 12.8 round
trips with it and 12.7 without, at 710 bytes in both. The p99 of single seeds ranged from 9 to 18.

- `write/delegation.rs` also kept the sequence numbers of each peer, and routed operations by hint. Those are
  in `write/peer.rs` and `write/dispatch.rs`. Requests and answers each have a handler of their own.
- The phase loop of the engine held the two admission queues and their alternation. They are in `queues.rs`.
- The overlap of ranges left the RESP scheduler for `scheduler/ranges.rs`.
- The file of loads is `write/load.rs`, since range deletes have their own. Both counted the keys below a
  fence, which `Entries` now does.
- The one new `unsafe` block sets an option of the allocator. No public function is without a caller.

Left as it is:

- A new write has two ways to its holder. `delegate_request` encodes it straight from the pending table, which
  saves the copy above, and anything unusual falls back to `dispatch_operation`.
- A read is a state machine over several files, which is harder to follow than one `async` function. It
  saves a task per read ([read-path.md](read-path.md)).

## Third review: the changes since 0.2.0

It read the changes to the tree, the pool, the fabric, the servers, the library, the command line and the audit, and
those to the benchmark except its measures of faults. It found one wrong answer.

| Fault | Cause | Fix |
| --- | --- | --- |
| `bulk_delete` with an upper bound of 257 bytes deleted keys, and then returned `KeyTooLarge`, which means "not applied". | The range was cut at fences before it was validated, so only its last part was refused. | An invalid range gets no fences. `a_bulk_delete_with_too_long_a_bound_deletes_nothing` fails without that. |
| A leaf without a backup could stay locked for a whole session. | Its task checked the shard only before it took the lock. A read could start the task, and a write join its queue afterwards. | The task unlocks the leaf ([progress.md](progress.md)). |

For compatibility, one pool ran with memory servers and compute servers of both versions, and one memory server was
killed. The audit found no violation in 15 s and 270,000 operations, and the dumps of the two versions were equal.

- The pending requests and the waiting readers each had a table with LIFO slots. They share `SlotTable`.
- `write/range_delete.rs` both walked the parents and emptied the leaves. The walk is in `write/range_walk.rs`.
- The fallback of a reader to the holder left `read/correction.rs` for `read/holder.rs`, tickets left `link.rs` for
  `ticket.rs`, and the chains of keys left the RESP scheduler for `scheduler/chains.rs`.
- Over 1,000 seeds, the simulator printed the same count of every event before and after these changes. They were not
  timed. There is no new `unsafe` block, and no public function is without a caller.

Left as it is, from reading only:

- A request for fences is not a pending request, so `max_pending` does not bound their tasks. A scan or a bulk delete
  has one request at a time.
- `acquire_node` retries for as long as a frozen node cannot be absorbed, in a full pool or beside a shard without a
  backup. A load or a range delete times out for its caller, but its task goes on, with a backoff and without a lock,
  and later range deletes of that range wait for it.

## Fourth review: the changes since 0.3.0

A model that had not written the congestion control reviewed `f816d3d`, after 673,000 seeds, the audit and the large clusters had
passed on it. It reproduced three faults with scripts. Each is now a test that fails on that commit.

| Fault | Cause | Fix |
| --- | --- | --- |
| **The writes of a worker deadlock, with thousands of locks held.** | A leaf that was deferred after a commit kept its lock, and counted neither as running nor as lingering. Once such leaves filled the lock list, the runners waited for the list and the leaves for a runner. One flag meant both "running" and "deferred". | `RunnerState` tells them apart. A leaf whose runner is not running is unlocked unless it could linger. |
| A delegated write waited for its whole timeout. | The first operation of a leaf chose its queue, and the queue of local writes has no deadline. | A delegated write adds the leaf to the other queue too. |
| With timeouts under 100 ms, a delegated write was published after its sender had given up. | Stale writes were removed from the queues only every 100 to 300 ms. | They are declined when a batch is taken. |

The deadlock needs a second write during the first commit of thousands of leaves, and an untuned load peaked at 201 locks. Seeds have
too few leaves for it. One seed in six now has a slow link, but that raised the share that defers a commit only from 4.2 to 4.7%.
With that link left on during the final check of progress, 3 of 12,000 seeds timed out, all with large values and a timeout of 400 ms. It now
ends with the other faults.

By reading, an ended sender could look live again once an operation was sent to it. An entry now counts only if it has received a request.
"Deferred" had three meanings for writes and "unrouted" two for reads, and each now has one.

A further review of those fixes and of the [order of resumption](failover.md#the-order-of-resumption) found:

| Fault | Fix |
| --- | --- |
| In `handover` mode, a worker locked its previous tail and left it idle, so another worker's write took 140 ms instead of 4. | Only `delegate` mode keeps tails. |
| Also in earlier versions, a lookup below descending inserts timed out with 8 entries per node. The threshold for asking the holder grew with the round trips of the chase, faster than its misses. | It grows only after a request to the holder has timed out. The longest lookup takes 0.5 s. |
| By reading: a reader could follow links for a whole shard copy, also after its timeout, and a first session delayed its writes too. | Both are bounded or removed. |

Left as it is:

- With 4 or 5 entries per node, that lookup still times out. It counts no miss, so it is in `descend`, which follows the left links of inner
  nodes without a bound. Going down after some links would end the chase, but multiply the cost of an unposted chain in a full pool.
  With default nodes the reviewer's load peaked at 114 ms.
- On a congested network, readers that are stuck on a parent count toward the limit of descents, and can delay all other reads of their
  worker. That needs a torn parent in a shard without a backup, and was [reproduced and fixed](bug-unreadable-parent-without-backup.md) later.
- After the round trip had risen from 0.5 to 3 ms without any queue, 13,000 updates of one worker took 1.5 s instead of 0.16. The
  manual states this.
- The tree sees the whole `Link` of a member, of which it needs the window and two counters.

## Open

The stalls and the unbounded waits that were listed here are in [progress.md](progress.md).

- Compute servers of 0.1.0 and later ones share a pool without refusing each other. A later holder may write
  an unmarked operation to the backup, and a sender of 0.1.0 takes that operation for not applied. The loss
  of that holder and of the primary together would then apply it twice. This follows from the code, and was
  not reproduced. Raising the wire or pool version would also refuse the running memory servers and their data.
