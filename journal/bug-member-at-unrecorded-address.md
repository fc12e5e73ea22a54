# A member at an unrecorded address was never readmitted

**Found by** a model-run test of moved servers on real processes.

**Symptom.** A member ran at a new address, which every process had in its list. After its next graceful restart it stayed evicted, so a rolling restart never saw it ready.

**Cause.** A readmission probed only the evicted addresses.

**Fix.** It also probes the other addresses of the process for the evicted incarnation, and for an empty server where that worker has last reached the member. The server is
admitted under the old address, since the new one may lead to it from one process only.

**A second bug.** With an empty server at the old address, `add --replace` took the moved member for the new server, drained another one and reported success. It now compares the
incarnation at that address, and fails.

**Cost.** A silent address in the list delays each probe by 500 ms. If the server restarts empty and no worker that saw it there still runs, it needs `add`.

**Tests.** `a_member_at_an_unrecorded_address_is_readmitted_there` and `a_new_server_at_the_recorded_address_of_a_moved_member_replaces_nothing` in `membership/moved_members.rs`.
