# Recovering from the loss of several memory servers

## Problem

Two of twelve servers that died together took 5 of 346 shards with them, and no key was readable afterwards: the pool could not evict
either server, and lost inner nodes hid most of the surviving leaves. With three servers, two successive losses left a survivor that had
every shard and no majority.

## Successive losses

One of two members now evicts the other once another incarnation answers at its address. That proves that the other chooses nothing,
which a timeout does not: the seeded bug `evict-without-majority` gives two partitioned pools.

## Where the lost ranges are kept

Lost ranges must answer with an error while all other keys are served.

| Option | Verdict |
| --- | --- |
| A leaf state "lost" | Every read, write, merge and range delete would need a case for it, on the hot path. |
| A list in the configuration | Five shards of 4,096 nodes can give 20,000 ranges. The slot has 320 KiB, and merging ranges would refuse keys that survived. |
| **A chain of nodes that the configuration names** (chosen) | The tree stays an ordinary tree with empty leaves. One test of an `Option` at admission and one at completion. |

The list is committed in an epoch of its own before the gaps get leaves. Otherwise a crash between the two turns lost ranges into empty
ones (`record-loss-after-rebuild`).

## Patching or rebuilding

Patching the inner nodes needs a case for each unfinished split and merge, combined with each lost neighbor. Finding the leaves below a
lost inner node needs a scan of all allocated nodes anyway. So all inner levels are written anew, about 1% of the nodes, and the only
question is which leaves are current. A checksum does not answer it:

- An interrupted split leaves valid leaves that were never linked. They hold writes that were reported as not applied.
- A frozen leaf whose right sibling is lost may have been absorbed, and its keys changed since.

Both count as lost without a proof, although an entry in them may be right.

A first design wrote each filler leaf at the dangling left pointer of its neighbor, so that no surviving leaf was rewritten. Leaves that
lose a large value must be rewritten in any case, so it would only have made that path rare and untested.

## What is refused by default

- **A silent server with the last copy.** It may be paused, or stopped with a saved image. Removing it is irreversible.
- **A single survivor.** Each change is stored on all members but one. So one of two survivors knows of any later epoch, and a single one
  may itself be the evicted member, with old values.

## Not built

The survey runs in one process, at the speed of its link.
