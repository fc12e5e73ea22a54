# A new server could be taken for an old image

**Found by** a sweep over 4,800 seeds of a simulated recovery.

**How it showed.** In two seeds, `recover --force` failed with "restarted" for the empty server that it had just admitted.

**Cause.** A start record had 15 bits of the incarnation and 48 of the start. The new server had the slot of its predecessor and the same 15 bits, so the old record counted as a start that it lacked.
That happens in one of 32,768 reuses of a slot. By the code, the record on a returning former member could likewise stop the pool as newer data.

**Fix.** A record has 31 bits of the incarnation and 32 of the start. Clearing a slot before its reuse would not be enough, since former members keep their records.

**Cost.** An old image with `n` starts passes with a probability of `n` in 2^32, instead of 2^48. The change is within pool format 3.

**Test.** `the_record_of_a_similar_incarnation_proves_no_old_image`.
