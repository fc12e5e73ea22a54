# Ended leases take every scratch slot

**Found by** a model-run test of membership on real processes. The simulator had reached the same state through sessions that
keep ending ([audit](audit.md)).

**Symptom.** Two of four memory servers were stopped, and compute servers were restarted meanwhile, as by a service manager. All
4,096 slots were taken after 30 to 70 s. When the two servers returned, `serve`, `get`, `status`, `dump` and `recover` failed
with "no scratch slot", also after a graceful restart of all servers.

**Cause.** Every lease kept its slot until a session released it, and a session needs a slot. Attempts to join did not respect
the reserve, and a process that exited while joining released nothing. Sessions that started in the reserve and died could fill it too.

**Fix.** The server frees the slot of a lease when it ends, unless the lease has called `Retain`. Only a session does, and never in
the last eighth of the slots. So that eighth holds live leases only, and no image contains any of it. If all other slots belong to ended
sessions and none runs, a joining worker rolls back one of them under its provisional lease, releases it, and joins. It locks only
nodes that the ended lease lists, so it needs no lock list of its own. A recoverer now also takes over a listed node whose
holder is not retained, which is what the death of such a worker leaves. The lists of abandoned leases, which had a leak of their own, are gone.

Two designs were rejected. Releasing an ended lease without a rollback lets the sweep free a node that only a backup links. And a
larger reserve for sessions only takes more deaths to fill.

**Cost.** One more round trip per join, one byte per row of a lease table, and a new control call. The claims of a lease that is
released in this way wait for the sweep.

**Tests.** `scenarios/scratch_slots.rs`: workers die while the pool is stopped, sessions die until the slots are full and all servers
restart from their images, and a worker dies at each verb of a release. The seeded bug `retain-in-reserve` stops the pool for good.
