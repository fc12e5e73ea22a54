# The return of a server stopped a pool that had every write

**Found by** an independent, model-run test of durability.

**How it showed.** A zone lost power, and the disk of one of its two servers dropped the last step of a commit. That server caught up. When the other one returned, the pool stopped until `recover --accept-loss`.

**Cause.** Only the second server knew the lost log position of the first, and any such evidence against a member stopped the pool.

**Fix.** The log positions of an evicted server stop the pool only for members of other zones. It shared no shard with those of its own. Their partners know of every lost change from which another has followed, and a roll-forward or a catch-up repeats the rest. Once the second server is a member, its evidence still has the first evicted and reset, as for any disk that has lost writes.

**Servers of different zones** that were evicted in turn, and returned in the same order, still stopped the pool. The first caught up although it had lost a write, since its only witness had left by then.
That the first was no member in the last epoch of the second would not excuse it, since a reinstatement makes its replicas current again without a copy.

The cause was that a log position stayed on its witness, while start records are copied to all members. The witness was still a member when the first server was evicted. So a worker that verifies the starts now also takes over
the positions of the missing and the removed members, and its next frames carry them to every open member. The first server is then exposed at its return, and reset. This needs no further verb, and no change of a format.

**Tests.** `the_return_of_a_witness_from_the_same_zone_does_not_stop_the_pool`, and `the_return_of_a_witness_from_another_zone_does_not_stop_the_pool`, which was an expected failure. It now requires the reset of the first server in place of its catch-up.
