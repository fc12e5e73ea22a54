# `recover` listed a bound that `scan` and `delete` refuse

**Found by.** A model-run test of the operator's tools.

**How it showed.** A key of 256 bytes lost a node of its value. The end of its listed range had 257 bytes.

**Cause.** The range of one key ends at that key with a zero byte appended.

**Fix.** The report names the next valid key instead, or no bound if there is none. No key lies between the two.

**Test.** `the_range_of_a_lost_key_of_the_largest_length_ends_at_the_next_valid_key`
