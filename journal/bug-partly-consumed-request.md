# Bug: a graceful close gave the large writes of others an unknown outcome

**Found by** a model-run test of the library. 40 short-lived clients swapped one value of 30,000 bytes, and 21% of the swaps had an unknown outcome without any fault. None of those was applied.

**Cause.** A large request crosses the ring in several chunks, and a closing holder stops reading between any two. The sender compared the consumed offset with the start of each request, so a partly
consumed one counted as possibly applied.

**Fix.** It compares the end. A holder decodes only whole requests, and stores an offset that covers all of one before any effect is visible. It costs nothing.

**Test.** `large_writes_to_a_holder_that_closes_are_applied_once`
