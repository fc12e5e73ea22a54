# The return of a server stopped a pool that had every write

**Found by** an independent, model-run test of durability.

**How it showed.** A zone lost power, and the disk of one of its two servers dropped the last step of a commit. That server caught up. When the other one returned, the pool stopped until `recover --accept-loss`.

**Cause.** Only the second server knew the lost log position of the first, and any such evidence against a member stopped the pool.

**Fix.** The log positions of an evicted server stop the pool only for members of other zones. It shared no shard with those of its own. Their partners know of every lost change from which another has followed, and a roll-forward or a catch-up repeats the rest. Once the second server is a member, its evidence still has the first evicted and reset, as for any disk that has lost writes.

**Not covered.** Two servers of different zones that are evicted in turn, and return in the same order, can still stop the pool in this way. The configuration does not record which of them was out when. That the first was no member in the last epoch of the second would not suffice, since a reinstatement makes its replicas current again without a copy. `the_return_of_a_witness_from_another_zone_does_not_stop_the_pool` is expected to fail.

**Test.** `the_return_of_a_witness_from_the_same_zone_does_not_stop_the_pool`.
