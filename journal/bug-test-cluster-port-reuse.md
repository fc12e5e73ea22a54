# A test reached the server of another test

**Found by.** One failure of `stale_names_let_only_one_of_two_members_continue_alone`, with four test suites on one host.

**How it showed.** 60 parallel loops of that test failed 21 of 1,110 runs, each with `ConflictingPools` for the address of the stopped server. No run let both members continue.

**Cause.** `TestCluster::stop_server` freed the port. The kernel assigned it to a server of another pool, and the client correctly refused an address list with two pools.

**Fix.** The cluster binds the port again without listening, so connections are still refused.

**Test.** The same 60 loops, of which no run fails.

## The launcher

**Found by** one failure of a rollback drill, in which a restarted server reported "Address already in use".

**Cause.** The launcher let each server take an ephemeral port, which was free while that server was down. Any connection or listener on the host could get it. The same held for `bench` and for `up --base-port=0`.

**Fix.** The launcher binds the port first, without listening, and keeps that socket as long as the node exists. The tests of the command line that choose ports below the ephemeral range now keep such sockets too, since two test processes could choose the same port.

**Test.** `the_ephemeral_port_of_a_killed_node_stays_reserved_for_its_restart`
