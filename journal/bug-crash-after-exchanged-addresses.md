# Open: one crash after an exchange of addresses can lose keys

**Found by.** A model-run test of the membership fixes.

**How it showed.** Two members ran from each other's volume, with `status` healthy. One crashed and restarted empty. A compute
server that was given only one other address and restarted during the re-replication found the pool stopped, and `recover` lost 14
to 21% of the keys without `--force`, in 3 of 3 runs. With all addresses given nothing was lost, but the restarted server was not
readmitted within 45 s.

**Cause.** The configuration never learns the actual address of a member. The eviction removes the configured address of the
crashed one, at which the intact one runs, and the empty server at the other address counts as its restart.

**Fix.** None yet. A change of the configuration should record the address at which a member was found.

**Test.** None yet.
