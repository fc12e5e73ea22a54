# One server or observer keeps other processes out

**Found by** model-run tests of membership, restarts and the library on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A former member that answered 20 ms before the members kept every new process out. | The survey ended before the others answered. The attempt then met a later epoch, and forgot it. | The next survey waits for the server that was in the later epoch. A new process also checks the epoch of the addresses that it waits for. |
| Twelve `status --watch` with one silent address blocked an eviction for over 40 s. | Their leases abstained only after the 2 s in which they confirm the pool. | A lease abstains from its opening until it has the configuration. |
| One member with another token or version made `connect` fail, even if only the others were listed. | Its refusal was the last error, and counted as permanent. | Once a member has accepted the process, a refusal by another counts as an unreachable server, which is evicted. |
| `connect` gave up after 2 s of silence, whatever its timeout was. | Silence before the first byte counted as permanent, like a refused connection. | Only a refusal is permanent. |

**Cost.** Two more one-word writes when a worker reads a new configuration. If the server that was in the later epoch falls silent just then, one survey takes 2 s.

**Tests.** `a_former_member_that_answers_first_keeps_no_process_out` and `observers_that_wait_for_a_silent_address_block_no_eviction` in
`membership/addresses.rs`, and `tests/library/connecting.rs`.
