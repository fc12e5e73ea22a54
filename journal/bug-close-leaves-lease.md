# A graceful close sometimes left its lease on some members

**Found by** a model-run repetition of `a_close_is_graceful_although_it_takes_longer_than_any_operation_may`. With 16 copies on 4 cores, 30 of 160 runs failed.

**Cause.** The last step of a close revokes and releases the lease on all members at once. The first member that has done so rejects the next heartbeat or poll. The supervisor took that for a failure and
ended the session, which closed the other links before their members had answered. The lease was settled, so no data or lock was affected, but its scratch slots stayed until another worker released them.

**Fix.** The supervisor is no longer polled during that step, which has the silence timeout of `Lease::release` instead. It costs nothing.

**Test.** The same one, unchanged.

**Related reports.** A range delete ended as `Incomplete(LeaseLost)` when a memory server died during a close. Any end of a session does that, also without a close. `HolderFailed` was suspected under
closes, and did not occur in 94,000 writes to a hot key and a hot tail during 729 closes and reconnects.
