# A write to a cold leaf changes one block

## Problem

Every lock attempt read the whole leaf, so a write away from a tail moved over 4,096 bytes, and decoded and indexed
about 115 entries to change one.

## Decision

A lone write to a leaf that the worker does not hold reads the header and the two slots nearest to its key, behind its
`CAS`. If one of them has the block of the key and the result fits, one `WRITE` per replica commits it, and the unlock
follows in the same frame. An update of a 100,000-entry tree moves 868 bytes in the simulator, in the same three round trips.

Otherwise the worker reads the rest of the leaf under the lock that it has, which costs one more round trip: for a full
block, a displaced key, a large value, or a delete that leaves its slot less than 60% used. That last rule lets the leaf be
measured before it can be underfull. Two or more queued writes take the whole leaf at once, as does a write whose first
attempt found the leaf busy.
