# A server with a stalled disk stayed a member, and no client could join

**Found by** an independent, model-run test of durability.

**Symptom.** While no running worker wrote to that server, it stayed ready for the whole 36 s of each run. Every new client failed after 5 s.

**Cause.** Heartbeats and lookups depend on no new record, so the running workers got prompt replies. The `Describe` of a new client waits for the whole log, and its one vote is no majority.

**Fix.** The server notes the end of its log every 500 ms. While the end from the check before the last is not durable, every reply depends on it, and `/ready` fails. The workers then find the server silent, and evicted it after 2 s in the same test. An exit after a timeout would need a threshold that a slow disk never reaches, while a false alarm here costs one sync.

**Test.** `durability.rs`: `a_server_with_a_stalled_disk_is_evicted_although_no_worker_writes_to_it`, with the seeded bug `hide-disk-stall`.
