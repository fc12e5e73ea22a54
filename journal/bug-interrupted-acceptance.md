# An interrupted `recover --accept-loss` left lost keys in no list

**Found by.** A model-run test of the operator's tools.

**How it showed.** `recover --accept-loss` was the first recovery, and got `SIGINT` while it rebuilt the tree. The next one listed 28 to 37 of about 55 lost ranges, and the other keys read as absent.

**Cause.** Once a lost range has its empty leaf, only the loss record tells it from an empty range. An accepting recovery wrote none, and printed its list at the end.

**Fix.** It writes the record too, and frees it in its last step. Only if the pool has no node for that does it go on without. It also logs the ranges before the rebuild, since it can
still fail between its last ballot and its report.

**Cost.** The nodes of the record, and a log line per range.

**Test.** `an_interrupted_acceptance_leaves_the_whole_list_to_the_next_recovery`. The fallback for a pool without room has no test.
