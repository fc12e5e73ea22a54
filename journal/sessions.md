# One lease per epoch, and one recovery path

## Problem

The starting design let a worker carry its lease, its locks and its commits in flight across a
change of the configuration. That needs a rule for adopting an epoch (collect every older reply,
have every member accept the lease) and a four-row table that says how each commit continues,
possibly over several epochs. Only one node with one failover had been model-checked. Every await
in the tree would have needed an error path that runs a few times a year.

## Decision

A lease belongs to one epoch, and raising the epoch ends every lease. Any failure ends the session:
close the connections, drop the tasks, join again. The old lease is recovered exactly like a
crashed worker's.

Why this is safe without an adoption rule:

- A lease touches data only after it has opened on every member in its epoch. So a recoverer that
  revokes it on every member has fenced it everywhere, and a server admitted later never sees it.
- A session of the new epoch has raised every surviving member before its first write. A reader of
  the old epoch needs the backup of its shard to accept a frame. If the primary was replaced, that
  backup is the new primary and rejects the frame.
- A request carries one bit, set before it can take effect. With the bit it fails as "outcome
  unknown", and without it it runs again.

The simulator, which runs this code, is the model check. The seeded bug `open-in-later-epoch` lets a
lease open outside its epoch, `read-without-backup` removes the second point, and
`rerun-uncertain-writes` the third. No seeded bug opens a lease on only some of the members, so
the checkers have not been shown to detect a violation of that half of the first point.

## Cost

An unplanned change makes the writes in flight uncertain on *all* shards, where adoption would have
limited that to the shards of the lost server and to delegated writes. Under the parcel mix nearly
all inserts are delegated, so the difference is small. For planned changes workers drain first.

Adoption was not built, so there is no measured comparison.
