# The test of an interrupted dump failed in a background job

**Found by.** A model-run test suite, in which `a_signal_during_a_dump_leaves_no_file_without_o_tmpfile` failed once.

**Cause.** A shell without job control starts a command with `&` with `SIGINT` ignored, and children inherit that. `dump` leaves an ignored
signal ignored, as `nohup` needs. So no dump was interrupted, and the test timed out. With `env --ignore-signal=INT` it failed in that way, and
without it passed. We did not keep the output of the first failure, so this explains it only probably.

**Fix.** The test gives its child the default disposition. Its assertions are the same, and it now passes with `env --ignore-signal=INT` too.
