# Two workers settled the same lease

**Found by** the restoration of `a_load_that_has_timed_out_stops_absorbing_a_frozen_leaf`, which had been changed to accept it.

**How it showed.** A worker that joined a pool with a blocked settlement began the same settlement 8 ms later, although the first recoverer was live. Both then competed for the same locks. No answer was wrong, since every step is idempotent.

**Cause.** A recoverer registers in the flag of one slot of the ended lease, and chooses that slot by the lease id modulo the number of slots that it knows. A new worker has listed only the leases of its home, so it chose another flag.

**Failed fix.** A recoverer that knew fewer slots than the pool has members listed all lease tables first. The strict test then passed, but with 200 workers the insert p99 after the loss of a server was 455 ms, so `a_killed_memory_server_costs_seconds_and_is_readmitted_under_load` failed.

**Fix.** A recoverer first lists the tables that its session has never listed.

**Test.** That test again allows no attempt of the second worker. It counted 35 without the fix.
