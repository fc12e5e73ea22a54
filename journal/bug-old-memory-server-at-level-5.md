# Snapshots timed out on an old memory server in a pool of level 5

**Found by** an independent, model-run test of the upgrade.

**How it showed.** A memory server of `55b4b4f5` was a member of a pool of level 5: after a restart of all servers with that release, after a new `init` on old servers, or as a successor in `recover`.
Every `SNAPSHOT CREATE`, and every transaction of reads beside writers, then timed out, while `status` exited with 0.

**Cause.** A passive server never reads the level of its pool, and only an admission and the upgrade checked its release. At level 5, workers started such snapshots with a call that it cannot decode.

**Fix.** That call had become needless, since the id of a snapshot carries its priority. Workers now always use the old call, so nothing that they send to a memory server depends on the level of the pool.
`init` also gives a pool the lowest level of its servers, since an old server would otherwise never be readmitted.

| Option | Why not |
| --- | --- |
| Workers refuse a member with a lower level | A restart of all servers with the old release would stop a pool that can serve. Each join would take another round trip. |
| `recover` refuses an old successor | The recovery could fail for lack of a server, although that one works. |

**Limit.** `status` does not name an old member of a pool of level 5. After an eviction it stays out until it has the new release. Servers still accept the needless call.

**Tests.** `members_that_restart_with_level_4_take_the_snapshots_of_a_pool_of_level_5` and `a_new_pool_has_the_level_of_its_oldest_server`. The simulator fails any run that sends a call of level 5 to an older server.
