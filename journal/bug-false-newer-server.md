# A graceful restart stopped the pool with a false report of newer data

**Found by** a model-run test of moved servers on real processes.

**Symptom.** A server was readmitted with its data at another address. Its next eviction, at any later time, stopped the pool until `recover --force --accept-loss`.

**Cause.** The readmission removed the record of the eviction by address, so the one at the old address stayed. It said that this incarnation could not have a later epoch.

**Fix.** An admission clears the incarnation in every such record. The old address stays open to another server. It costs nothing.

**Test.** `a_server_that_was_readmitted_at_another_address_is_no_newer_server_after_its_next_eviction` in `scenarios/salvage/former_members.rs`.
