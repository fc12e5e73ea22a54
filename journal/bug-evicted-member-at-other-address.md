# `recover` ignored an evicted member that answered at another address

**Found by** a model-run test of the recovery from evicted members.

**Symptom.** One server stopped gracefully and was evicted, another crashed before the re-replication ended, and both restarted with exchanged
volumes or addresses. `recover` did not refuse, and listed 16.5% of the keys as lost. Without the exchange it lost none.

**Cause.** `FormerCopies::connect` and `prepare_reinstatement` looked only at the former address, and took another incarnation there as proof of a loss.

**Fix.** Both probe [every known address](bug-crash-after-exchanged-addresses.md) for the incarnation. A readmission also finds the record of an evicted
server by its incarnation, and a recovery takes the empty server at the address that a moved server has left.

**Cost.** While a needed former member is not found, each step of `recover` waits up to 2 s for the silent addresses.

**Tests.** `scenarios/salvage/former_members.rs`: `a_recovery_finds_an_evicted_member_at_the_address_of_a_lost_one`,
`a_pending_eviction_is_reversed_for_a_member_at_the_address_of_a_lost_one`.
