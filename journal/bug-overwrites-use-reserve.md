# Shorter overwrites used up the reserve of a full pool

**Found by.** A model-run test of full pools.

**How it showed.** In a pool that refused inserts, overwrites with shorter values took every node of the reserve, which deletes,
merges and inner nodes need.

**Cause.** A block stores one length for all of its values if they are equal, so a shorter value can make its leaf overflow. Any
commit without an insert or a longer value could split into the reserve.

**Fix.** Such a commit still tries every layout before it splits. But if it has replaced a value, its split counts as growth. A batch that
is refused is repeated one write at a time, so its deletes succeed.

**Cost.** A full pool can refuse a shorter overwrite with `PoolFull`, as it did before once the reserve was gone.

**Test.** `shorter_overwrites_leave_the_reserve_of_a_full_pool`
