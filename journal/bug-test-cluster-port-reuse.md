# A test reached the server of another test

**Found by.** One failure of `stale_names_let_only_one_of_two_members_continue_alone`, with four test suites on one host.

**How it showed.** 60 parallel loops of that test failed 21 of 1,110 runs, each with `ConflictingPools` for the address of the stopped server. No run let both members continue.

**Cause.** `TestCluster::stop_server` freed the port. The kernel assigned it to a server of another pool, and the client correctly refused an address list with two pools.

**Fix.** The cluster binds the port again without listening, so connections are still refused.

**Test.** The same 60 loops, of which no run fails.
