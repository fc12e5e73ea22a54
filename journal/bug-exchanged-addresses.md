# Members that exchange addresses split the pool, or lose their data

**Found by** model-run tests of membership and of recovery on real processes.

**Symptom.** Two members of a pool of two exchanged their IP addresses in a restart, and two compute servers each had one stale name.
Each evicted one member, and 1,000 acknowledged writes of one side read as old values on the other. In a pool of four, two servers with
exchanged volumes that answered 80 ms late counted as restarted, `recover` declared their shards lost, and both were reset. With all
volumes rotated, `serve` exited with a false `PoolLost`.

**Cause.** Any other incarnation at the address of a member was taken as proof that the member was gone. One of two members could then
choose alone. Only the survey matched servers by incarnation, and it ended after 20 ms. A session also took the index of a suspect from
the configuration by address, so it blamed the wrong one of two exchanged members.

**Fix.** Another member at an address starts a [search](bug-crash-after-exchanged-addresses.md) of all addresses, so both are used where they are. If the expected member
is still missing, it is unreachable. A pool is lost only if no member answers anywhere.

An empty server proves no more: the member may run elsewhere, or resume later from its image. So at most one of two members may ever
choose alone (`lone_member.rs`). With IP addresses, that is one that has not restarted since its last session with the other, whose process has
provably ended. With host names, it is the first member. Using that second rule everywhere would be simpler, but would stop half of the pools of two
that lose a member.

One window remains with IP addresses, since the probe precedes the ballot. The ended member would have to resume from its image and get a session
between the two, and the survivor would then have to be replaced by an empty server while that member still runs.

**Cost.** One write per member and join. A pool of two whose member restarts empty now needs `recover` if the survivor has restarted too since
the last session, or if the members have host names and the survivor is the second.

Both rules were [later replaced](bug-second-pool-beside-empty-server.md) by a strict majority.

**Tests.** `membership/addresses.rs` and `stale_names_let_neither_of_two_members_continue_alone`.
