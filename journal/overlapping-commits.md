# Overlapping the commits of a tail

## Problem

A tail started its next commit only when the previous one had reached its primary. A fast tail splits in every commit, so that took the processor time of the whole batch, a round trip for the new nodes and
one for the backup. On 16 + 24 virtual machines a holder of 310,000 inserts/s was inside such a commit for 94 to 100% of the time, with a third of its core idle. With a redo log each step also waits for two syncs.

## Decision

Once a commit is encoded it cannot fail, and it needs the lock but not the latch. So the next batch is evaluated, split and written to its new nodes meanwhile. Both commits post their writes to the backup
in order, and to the primary too. The servers see no new state, since a backup could always be several commits ahead of a primary whose frames are late. Any other user of the latch waits until all are published.
