# A restarted server waited for the end of a rebalancing

**Found by** a model-run test of the operator's tools on real processes.

**Symptom.** A member restarted while `add` moved shards. It was readmitted after 62 to 78 s instead of 2 s, and was not ready meanwhile.

**Cause.** A worker probed the evicted addresses only if it had no proposal, and with an unfinished plan it always had one.

**Fix.** The probes run beside the plan, as soon as every replica is complete. They then wait neither 1.5 s nor for backlogs, since each batch of moves would restart that wait.

**Cost.** The admission discards the precopies of its epoch.

**Test.** `membership/growth.rs`: `a_restarted_member_is_readmitted_during_a_rebalancing`.
