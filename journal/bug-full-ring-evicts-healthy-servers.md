# Plain writes filled the log ring, which stopped lookups and evicted healthy servers

**Found by** independent, model-run tests of limits and of durability, after a review had predicted it.

**Symptom.** Random overwrites on four servers of 256 MiB with disks of 25 MB/s evicted five or six servers in 45 s, and a quarter of the writes failed. With 1 GiB and 125 MB/s, no lookup succeeded for 4 s.

**Cause.** Nothing slowed the writers before the ring was full. Then every frame waited until the checkpoint had ended, including heartbeats. The checkpoints of the simulator took milliseconds, so it saw no silence.

**Fix.** [A write rate](log-backpressure.md), and a second limit that stops only frames that change data. That entry has the measurements and the cost. In the two cases above no server is evicted, and the longest lookup takes 0.09 s.

**Tests.** `slow_disks.rs`: `writers_slow_down_to_the_rate_of_the_disks_and_lookups_go_on`. The seeded bug `no-log-backpressure` restores the earlier limit, and both a scenario and the random seeds catch it. An eighth of those now have checkpoints of 1.5 s.
