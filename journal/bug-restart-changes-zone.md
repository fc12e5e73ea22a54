# A restart with another zone name put both copies into one rack

**Found by** three independent, model-run tests: of membership, of the manual, and of the operator's tools.

**How it showed.** The manual changes zones by a restart of each server with its new `--zone`, and then `apply-zones`. After the first such restart, or after a typing error, the loss of that rack lost 3,168 of 100,000 entries. `recover` also gave an empty server at a new address the zone of whichever missing member came first.

**Cause.** A restart leads to an eviction. The readmission reset a server that reported another zone, and recorded the new name. The other servers of its rack still had the old name, so they became its partners. A successor in a recovery copied every field of the member that it replaced.

**Fix.** One function, `choose_candidate_zone`, decides for every path. A server keeps the recorded zone of its incarnation or its address. If a server of another recorded zone has the reported name, the candidate stays out until `apply-zones` admits it. That command refuses to change a zone that has an evicted server. A successor names a member of its own zone, and `status` counts a member in the zone that it reports too.

**Options.** Always recording the reported name fails for a renamed rack. Always keeping the record fails for a server that has really moved into another rack of the pool, which was safe before. Refusing every difference makes a rename impossible, since `apply-zones` needs all members. So only the ambiguous case is refused. An empty server without `--zone`, or with an unknown name, still gets the recorded zone of its address: a pool with `--no-save` could not otherwise rename or remove its zones. A zone in each successor would have changed the format of proposals.

**What failed.** An independent, model-run test of the fix lost data in two more ways. Servers of two zones that had moved into one new rack caught up in one change, since each was checked against the members only. Now only servers of one recorded zone share a change, and the successors of a recovery are checked against each other. And `apply-zones` at first renamed the zones of evicted servers, which is impossible at level 4 and after a split. Such a server returned with its old name, and became a zone of its own.

**Cost.** A server that takes the name of another zone is out until `apply-zones` runs, and is then copied whole. A recovery cannot use a spare in a zone that no member has. The stored formats are unchanged. The previous release must compute the same configurations, so a spare in another zone than that of a missing member needs format level 5.

**Tests.** The last tests of `membership/zones.rs`, from `a_server_that_returns_with_a_new_zone_name_keeps_its_zone` to `a_recovery_gives_a_spare_the_zone_that_it_reports`, and the two after `MOVED_SERVERS`.
