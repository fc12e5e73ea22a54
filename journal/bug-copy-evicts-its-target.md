# The copy to a new server got that server evicted, again and again

**Found by** independent, model-run tests of limits and of durability.

**Symptom.** An empty server with a disk of up to 420 MB/s was admitted, evicted and reset every 5 to 7 s, and never got a shard.

**Cause.** Mirrors were filled at 256 MiB/s, and the target writes each byte twice. Its [full ring](bug-full-ring-evicts-healthy-servers.md) silenced it. The next readmission began 1.5 s later, from nothing.

**Fix.** Every copier follows the [write rate](log-backpressure.md) of its target: those of mirrors, of new backups, and of groups that a writer waits for. A server that is evicted again before it has its replicas waits 2 s for its next readmission, and up to 64 s after further failures.

**Result.** 1 GiB at 125 MB/s takes 18 s, and 4.5 GiB at 100 MB/s take 93 s, without an eviction.

**Cost.** Redundancy returns at half of the bandwidth of the disks at best. Each worker keeps the backoff in its memory, so one that has just started does not know it.

**Tests.** `slow_disks.rs`: `copies_follow_the_disk_of_their_target` and `a_readmission_that_fails_backs_off`, each beside a seeded bug that it detects.
