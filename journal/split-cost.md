# The processor time of a split

## Problem

On a cluster the cycle of a holder takes 20 to 30 ms, so every commit of a busy tail splits it, at 400,000 inserts/s into about 80 leaves. The inserts of
the last cycle are still arriving then, so most leaves get a second commit. That overflows a block in half of the leaves, although the keys are almost evenly
spaced, and each overflow cost a task, a decoding, a new layout, an encoding and a comparison of the whole leaf.

The figures are from `perf` on `farleaf-sim --workload single-tail --network slow --rate 400k --set event_rate=400000 --entries 100k`, built without LTO, on a
machine whose other cores were busy. The totals are from runs at the same time, and the
parts from separate runs. The same work varied by about 15% between runs, so the gains are approximate.

## Changes

| Part, in µs per leaf of 122 entries | Before | After | Change |
| --- | --- | --- | --- |
| Cut, layout and encoding of a new leaf | 18.7 | 14.5 | A leaf is encoded right after its layout, while its entries are cached, and then drops them. Only the checksums wait for its pointer. The grid builds the boundaries in place, and a cell is tried once. |
| Overflows of the second commit | 25 | 18.7 | The editor passes entries to neighbor blocks (`format/shift.rs`), without a task or a comparison. The 18.7 include 2.8 for the leaves that are full, and the edits themselves. |
| Total of `encode_node`, decoding and shifts | 51.4 | 43.5 | |

Three changes were too small for that profile to show. The locks of new nodes are posted without a task and a channel each. A task finds its queued downlinks
by an id, where it searched the queue for each fence. Keys are compared by overlapping words, without a branch on their length.

With writers 300 ms apart, the shifts changed the bytes of commits little: 266 per operation against 270.

## The floor

The 33 checksums of a leaf take 1.8 µs there, and the two copies into frames 1 µs. Callgrind counts about 250 instructions to plan a block and 450 to encode it, and a leaf
is planned twice. So the goal of 8 µs was missed.
