# 200 compute servers and 3 billion entries

The [benchmarks](../docs/benchmarks.md#many-machines) describe the machines and the results. A rehearsal
with 4 memory servers and 16 generators ran 1 million operations per second at p99 96 ms. The full
cluster failed in ways that neither it nor the simulator had shown. No run gave a wrong answer.

Each fix was followed by another run of the full cluster, but none was timed alone or three times.

## What failed

| Symptom | Cause | Change |
| --- | --- | --- |
| The first run collapsed. | Every cache was cold, so each lookup read 4 KiB parents. Longer frames meant more running requests, which made the frames longer still. | The round trip limits the number of running requests. A server preloads its cache. |
| Hot leaves kept changing holders. | A holder handed off leaves by the size of its batches, which a long round trip makes large everywhere. Each new holder then did the same. | A handoff needs a rate, and senders take over one after another. |
| 47 workers recovered the same lease. | The turns of the recoverers were shorter than one recovery at a round trip of 10 ms. | Turns scale with the round trip. |
| After a memory server was destroyed at 2 to 2.5 million ops/s, the pool did not recover until the load stopped. This happened twice. | The links were at about 80% of their limit. The shard copies competed with the retried operations. | No request starts on a congested network while many bytes are awaited. |

The last change is unproven at that rate. The next fault run was at 1.2 million ops/s, and recovered
under load.

## Wrong guesses

- **That bytes would be the limit at every rate.** Below saturation it is frames. Each of 200 workers keeps
  a frame in flight to each of 12 servers, and the network carries 210,000 frames per second. That makes
  the round trip 11 ms at any rate. An insert takes 21 round trips at p99, so no rate met p99 150 ms.
- **That the transport limit is a constant.** It was 0.32 GB/s per memory server before the load, and about
  0.17 GB/s later on the same machines.

## Open

- **Inserts after a failover.** In the last run, some inserts failed for more than 90 s after a memory
  server was cut off, and 34 generators gave up. Writes to a shard wait for its new backup, and copying
  all shards took 133 s, but a shard with waiting writers should be copied first. The cause is not known.
  One suspect is that the backlog of late inserts takes locks directly instead of being delegated.
- **The first 20 s** of a run at 2 million ops/s had 1.9 million failed operations, while the hot leaves
  found their holders.
- **Frame pacing.** Sending frames with writes first, and others less often, should shorten the round trip
  of inserts. It is not built.
