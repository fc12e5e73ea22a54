# One crash after an exchange of addresses lost keys

**Found by** a model-run test of the membership fixes.

**Symptom.** Two members ran from each other's volume, with `status` healthy. One crashed and restarted empty. A compute server that was given
only one other address and restarted during the re-replication found the pool stopped, and `recover` lost 14 to 21% of the keys without `--force`.
With all addresses given nothing was lost, but the restarted server was never readmitted. A test then showed that `drain` emptied the other
server of the two.

**Cause.** The configuration never learned the actual address of a member. The eviction removed the configured address of the crashed one, at which
the intact one ran. Only the survey matched servers by incarnation, and it did not ask evicted addresses.

**Fix.** There are two parts.

- While a member is missing, an attempt probes every address of the configuration and of `--memory`. An empty server counts as a restart only after that.
  If another server of the pool answers at the address of a member, the evidence is taken from the address that this server has left.
- A worker or an `add` or `drain` that finds a member at another address of the configuration proposes `Relocate`, which exchanges the two.

Recording alone would leave a window, since the crash can come before any session. Only addresses of the configuration are recorded, since one from `--memory`
may be a proxy or a name that only one process has. A worker proposes nothing for a member that has not moved in its own view, or else two processes with
different DNS caches would alternate forever.

**Cost.** One more epoch after an exchange. If a member is missing and another known address is silent, `status`, `recover` and the vote of a new
process wait up to 0.5 s longer. The vote of a running session does not.

**Tests.** `membership/addresses.rs`: `a_process_with_one_address_finds_a_member_at_an_evicted_address`, `a_moved_member_that_restarts_empty_is_readmitted`,
`a_drain_empties_the_server_that_runs_at_its_address`.
