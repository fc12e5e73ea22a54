# Cursors of `SCAN` exceeded 2^53

An independent, model-run test of the operator's tools found it. After a `drain` and an `add`, node-redis 4, which parses the cursor as a double, missed keys and looped.

A cursor was the pointer of a leaf: 32 bits of the node and 26 of its generation. [Its design](scan-cursor.md) assumed that generations start at 1, but a shard that is added again or reset starts at a random one.

A cursor now has only the low 21 bits of the generation. The worker that continues it tries the 32 possible generations on one read of the node, whose checksums prove the right one. Reading the generation from the allocation table would have cost a round trip.

A cursor is now taken for a later use of its node after 2^21 reuses between two pages instead of 2^26, or with a probability of 2^-21 if its shard is reset between them. Cursors of the previous release stay valid.

The test is `the_cursors_of_a_listing_are_exact_doubles_in_shards_that_were_removed_and_added`.
