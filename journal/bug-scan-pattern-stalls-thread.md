# `SCAN MATCH` stops its thread for seconds

**Found by** an independent, model-run test of the RESP server.

**Symptom.** A pipeline of `SCAN` with a star and 128 times `?`, over keys of 256 bytes, delayed another client by 5 s, and the thread lost its lease.

**Cause.** The matcher went back to the last star after each mismatch, which takes the product of both lengths for each key.

**Fix.** It follows all states of the pattern at once, in five words, so each byte of a key takes constant time. A pattern needs a table of 10 KiB, which counts toward the memory budget.

**Test.** `random_patterns_of_any_length_match_as_their_definition_says` checks the results. No test asserts the time.
