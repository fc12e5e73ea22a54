# Layers in place of one type

## Problem

`Tree` had 218 methods in 35 files, 24 of which formed one call cycle. Ten call sites took their own fractions of
the lock budget, each by a check that was followed by a wait. 600 concurrent loads all passed that check, filled the
lock lists with their new leaves, and then waited for a list entry for the parent. In the simulator 598 of them timed
out, and 2,001 nodes stayed locked.

## Decision

Each layer is a type with private state that calls only lower ones (`layers.rs`). Four calls went upward, and
each became a queue or a return value:

| From | To | Now |
| --- | --- | --- |
| A descent that meets an unreadable node | A repair under the lock | A queue in `Routes` |
| An unlock or a merge | Compaction | `CompactionQueue` |
| A commit task with operations of another leaf | The router | A queue in `Combiner` |
| The mailbox | The handler of its bytes | The `Writer` polls, and `Delegator` returns the operations to retry |

`Structure` stays recursive: a commit splits, a split inserts a downlink, and that is a commit.

## Permits

Two fair semaphores replace the fractions. A task takes a permit before it locks a leaf, and a commit takes one for
all of its new leaves at once, which it keeps until their downlinks are inserted. Inner nodes and allocation tables
need none. So whatever a permit holder waits for needs no permit, and there is no cycle.

The permit must precede the local latch of the node. In the other order, a repair can hold the latch of a parent while
it waits for a permit, and all permits can belong to commits that wait for downlinks in that parent.

## What went wrong

- A commit drops its guard as soon as its write to the primary is posted, so that the unlock and the next commit share
  that frame. With overflow values this leaked nodes on 12 of 152 seeds: the next commit claimed a node again before the
  first had ended its claim. A commit with overflow nodes now waits for its reply.
- Large values were not delegated, and each was written under the lock in turn: 2,284 inserts/s at a contended tail with
  1 ms of latency, against 88,889 for values of 1,024 bytes. They are now delegated, and a batch writes all of them at once.
