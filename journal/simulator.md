# The simulator and the history checkers

## Problem

The protocols have a failure case between any two verbs, and real processes reach few of them.

## Design

- **Own network instead of `turmoil`.** The faults that matter are inside a frame: a crash between two
  verbs, or a `WRITE` that stays half applied. So the simulator steps the memory server's own
  `Execution`, and one event runs at most one verb. A frame continues without the event queue unless
  it draws a stall.
- **Own linearizability checker instead of `porcupine-rs`.** It had to take scans, range deletes and
  tens of millions of operations. Each scan page becomes a read of every key that it covers, except
  where the key is certainly absent. The search is checked against an exhaustive one on 50,000 small
  histories. It handles about 16 overlapping operations per key with mixed deletes and conditions. At
  32 it hit its step limit on a valid history, which it reports as a violation of its own kind.
- **The checkers are their own crate**, so the `farleaf` binary does not link the seeded bugs.
- **Regression tests are scripts, not seeds.** Any change to the code changes what a seed does. Two
  races need a few hundred short runs of their script. My first scripts for both passed with the fix
  reverted, so each was rewritten until it failed.

## Bugs found

| Symptom | Seeds | Cause | Test |
| --- | --- | --- | --- |
| Reverse scans missed a key that forward scans returned. | 1 in 8,000 | Recovery locked an unlinked leaf, which put it in the index of held leaves. A second recoverer asked for the lock, and that kept the entry alive. The search for the leaf's key found the leaf itself, so it was posted, and two leaves covered the same keys. | `two_recoverers_never_post_a_leaf_that_was_not_linked` |
| Panic: "the root never shrinks". | 1 in 4,000 | A descent shared a read of the root from before it grew. In recovery the same answer would have freed a linked node. | `a_read_of_the_root_from_before_it_grew_misleads_no_writer` |
| The root grew until its level overflowed. | 1 in 200 | The block size followed the average entry. One long separator fitted no block, so every part of a split had one child. | `one_long_separator_among_short_ones_does_not_isolate_every_child` |
| Writes to one leaf stopped for good. | 1 in 2,000 | An allocation, under the lock of that leaf, waited without limit for the lock of a node that it had claimed. I did not identify the holder. A merged node that is still pinned for its post would explain it. | `an_allocation_passes_over_a_free_node_that_is_still_locked` |
| Claimed nodes leaked for good. | 7 in 16,000 | A drain and a loss removed both records of a claim before its recovery. The sweep now reads the allocation tables. | `claims_are_freed_after_every_server_that_knew_their_lease_has_left` |
| A scan timed out on the same page every time. | 5 in 200 | A page had no time bound, and without a cache each leaf costs a descent. | `a_slow_scan_returns_short_pages_instead_of_timing_out` |
| Reads at the newest key took up to 406 round trips under descending inserts. | Script | Three causes. The holder answered from the image after its commit, from which the split had just moved the key (243 with that fixed). A read that had made a detour was not delegated (200). A descent from a stale cached inner node followed left links and never read the level above, so its cost grew with every split (61). | `reads_at_the_moving_end_terminate_under_heavy_inserts` |
| The pool stayed at two members and stopped at the next loss, or kept shards without a backup. | 3 in 100,000 | A drain began just before its server failed, and joined after the eviction. It then only forgot the evicted address, which skipped the checks of the member count and of the room, so the server was never readmitted. Both checks now apply to an evicted address too. | `an_evicted_server_that_the_pool_needs_is_not_drained` |
| The final scan timed out in a full pool. | 1 in 100,000 | The parents of the last leaves found no free node, so a chain of leaves stayed unposted. Without a cache, each left link cost a descent of 6 round trips. A reader now reads an uncached parent once per chain, and an operation that takes locks reads it with exponential backoff. The cost is still linear in the length of the chain. | `a_chain_of_unposted_leaves_does_not_cost_a_descent_per_leaf` |
| After an epoch change, 1,000 workers settled about 1,000 leases 164,505 times and read 26 GB. | Script | A worker chose its turn before it had listed the live leases, so many took the first turn. The phase now moves 3.9 GB. | `--scale 1000` |

## Failures that were the simulator's

- Stalls after single verbs added up in large frames, until a healthy server looked silent. A frame
  now stalls for at most 6 round trips in all.
- The final scan used the 400 ms timeout of its plan, on a network with frames 100 ms late. It now
  uses the default.
- A write that had timed out took effect after the final scan. The workers now close first.
- I blamed unfinished merges at the end of a run on the graceful close. They were merges that
  recovery had left to the sweep, so the final check now gives the sweep time.

## Cost

The baseline write modes poll a dead holder's lock once per round trip, which dominated the profile
at 2 µs. They now run at 500 µs or more.
