# `drain` succeeded for a server that the pool still needed

**Found by.** A model-run test of the membership commands on real processes.

**How it showed.** A server stopped during its drain, and another crashed during the re-replication. `drain` exited with 0 although 62 of 94 shards had no backup. The pool ignored the first server when it returned, so two thirds of the writes failed.

**Cause.** The eviction of a draining member did not remember its address, and `drain` takes an unknown address for a finished drain.

**Fix.** Every eviction remembers the address. A running `drain` then removes it like any evicted address, once every shard has a backup, and fails otherwise.

**Cost.** If the command has stopped too, the server is readmitted when it returns, and must be drained again.

**Test.** `a_server_that_is_evicted_during_its_drain_is_readmitted_if_the_pool_needs_it`.
