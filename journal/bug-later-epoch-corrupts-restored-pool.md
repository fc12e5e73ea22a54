# One request corrupted a pool that had been restored from old images

**Found by** a model-run test of restarts on real processes.

**Symptom.** Three members resumed from images of a time when the fourth was evicted, and took writes. The fourth started again, eleven epochs ahead. After one `get` that listed it,
42 to 95% of the keys were unreadable for good. The same happened after `recover --accept-loss` had given that server up.

| Cause | Fix |
| --- | --- |
| A process took the configuration with the highest epoch, and raised the other members to it before it had verified their starts. Their extents were then read with another placement. | A member that has not stored the configuration is raised only if a member in that epoch has a record of its start, and none has a record that it lacks. One that is one epoch behind needs only the latter. |
| A running worker followed that epoch too, and then had no way back. | It ignores a server whose records contradict the members that it knows. Its next probe stops the pool, as before. |
| A readmission never reset a server in a later epoch, even after the accepted loss. | It does unless the pool has accepted a change, which is the only other source of such an epoch. |

**Cost.** Up to two more round trips for the raise of a readmitted member. A new process that lists the newer server fails until that one is stopped or reset.

**Tests.** `scenarios/salvage/old_data/newer_servers.rs`.
