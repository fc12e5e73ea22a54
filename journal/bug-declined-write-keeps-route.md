# A declined write keeps its route to a freed leaf

**Found by** simulator seed 7184107 of b4c00d9: a write timed out after 1,552 round trips, with no fault active.

**Cause.** A range delete had freed the leaf that the writer's cache named, and another worker kept that node locked as a spare one. The
writer took it for the holder of the leaf and delegated. The other worker declined, and the retry used the same cached route. Only the
48th retry would have taken the lock itself and noticed the free node. With a value of 16 KB, each retry took 9 ms, and the timeout was 400 ms.

**Fix.** The 4th, 8th, 16th and 32nd retry of a declined operation read the route from the root, unless a hint names a holder.

**Cost.** One descent for an operation that was declined four times.

**Test.** `a_declined_write_does_not_keep_its_route_to_a_freed_leaf`. Without the fix, a write is declined 48 times.
