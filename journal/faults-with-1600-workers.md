# Faults with 1,600 workers on 200 machines

**Question.** The brief's 200 compute servers have 1,600 workers with the default number of threads. Does such a fleet keep serving through the loss of a memory server, a zone and all power, and does a server that returns with an empty disk rejoin? One machine cannot tell: 1,600 workers on 32 cores carry no load worth the name, and the simulator has no disk and no kernel. Every earlier run on 200 machines had one worker per machine.

**Answer.** No run gave a wrong answer, and the empty server rejoins. But the fleet does not keep serving. With 1,600 workers these machines carry about 2M operations per second, where 200 workers carried 4M to 5M, and the backlog of the first fault never drains. That is the known issue L17.

## Method

200 virtual compute machines of 4 cores run 8 generators each, and every generator has a worker. The 12 memory machines have 8 cores, three zones and the redo log. The pool starts with 100 million entries of the parcel mix. All links together carried 2 to 3 GB/s. A power loss killed the processes, and dropped no unsynced write. These are single runs on shared hosts, and the third had other machines and a build without link-time optimization.

## Run 1: a286ef8a at 4M

The generators started a second late, so they began with cold caches and a backlog. The pool completed about 1M in the first 20 s, and 146,000 on average over 278 s. The median round trip of a link passed 1 s before the first fault, and healthy leases expired from second 9 on. The faults were a cut of one memory server, a pause of 20 compute machines, the loss of a zone, the power loss of all memory servers, and a server that returned empty. That server and the one that had been cut off were readmitted only after the load. The final scan of all 108 million entries was right.

## Runs 2 and 3: 2M, before and after the fixes

Run 2 is a286ef8a. Run 3 has [the changes of the lease tables and the shared read windows](bug-lease-listings-fill-links.md), on 2739f7a7. Each cell has the figure of run 2, and then that of run 3.

| Seconds | After | Completed, thousands per second | Median round trip, ms | Leases and recovery, MB/s | Misdirected reads, MB/s | Mailboxes, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 20 to 52 | No fault | 1,924; 1,844 | 107; 127 | 331; 54 | 629; 799 | 461; 417 |
| 62 to 100 | One memory server is cut off for 20 s | 439; 778 | 339; 237 | 1,050; 110 | 512; 776 | 228; 350 |
| 108 to 122 | 20 compute machines are paused for 5 s | 411; 443 | 1,147; 259 | 442; 253 | 699; 667 | 110; 161 |
| 132 to 162 | A memory server returns with an empty disk | 71; 361 | 1,551; 188 | 1,238; 248 | 237; 624 | 69; 257 |
| 168 to 190 | A zone loses power for 15 s | 19; 43 | 304; 489 | 259; 370 | 25; 379 | 39; 103 |

| | Run 2 | Run 3 |
| --- | --- | --- |
| The two single servers | Both stayed evicted. | Both were readmitted under load. |
| The lost zone | It had the only copies of some shards, so the pool stopped until it returned. | It was evicted, and new sessions began after 1 s. |
| Sessions that ended from second 70 to 100, without a fault | 419 | 121 |
| Failed attempts | 1,074 million | 870 million |
| Final scan | 199 of its 200 parts were right. The last had not ended after 110 s, and was not awaited. | All 167 million entries were right. One part took 74 s, which is not traced. |

`check` was not run to its end on any of these pools.

## What stands in the way

Even without a fault, an operation moves 1,100 bytes where it moves 500 with 200 workers, and the p99 is 5 to 27 s. So 2M is already the limit of these links, and no fault can be absorbed.

- **Misdirected reads** take 800 MB/s. Each worker has a cache of its own, and learns the tails and their new parents by itself. In the simulator, 1,200 workers at 100,000 operations per second spent 179 bytes per operation on them, and 150 workers spent 20. Over half of those bytes were whole parents, which each worker reads about once. We found no single wrong guess to fix.
- **Mailboxes** take 420 MB/s. A request has fewer others to share its frame with, and every worker polled the doorbells of all others. [That has been fixed](bug-idle-doorbell-polls.md) since these runs. Only the simulator has measured that change by itself.
- **Every ended lease is rolled back many times:** 370,000 rollbacks in run 3, and 6.6 per lease in the simulator. The turns of the recoverers are at most 160 ms apart, which is less than one round trip here. By our count that is under 3% of the bytes, and longer turns would endanger the bound of 2 s, so they stay.

Each worker also has its own connections. The frames of 1,200 simulated workers kept the servers so busy that the median lookup took 110 ms, against 20 ms with 150.

These costs grow with the workers and not with the machines. The library already starts with one thread, and adds more under load. `serve` cannot do that, since a connection stays on its thread, and a default of one thread would limit every single `serve` to one core. One worker per process that the other threads feed would remove the costs, and was not built.

**Test.** `eight_times_the_workers_move_no_more_bytes_per_operation` is expected to fail. An operation takes 1.45 times the bytes with 400 workers as with 50.

## Run 4: at half of that rate

**Question.** Runs 2 and 3 were offered all that the links carry, so they cannot tell an overload from a failed recovery. Does the same fleet get through the same faults at 1M, which is half of its peak?

**Answer.** No. It kept its rate after one eviction, but it had not worked off that backlog when the next fault came. This is one run of c9507c3b without link-time optimization, which has the [fix of the idle polls](bug-idle-doorbell-polls.md), on other machines than the earlier runs.

| Seconds | After | Completed, thousands per second | Median of the p99 of each second, s | Failed attempts, thousands per second | Misdirected reads, MB/s | Mailboxes, MB/s | All, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 to 52 | No fault | 1,002 | 1.8 | 0 | 323 | 239 | 1,007 |
| 53 to 74 | One memory server is cut off | 728 | 11 | 212 | 561 | 251 | 1,427 |
| 75 to 101 | The cut ends | 1,057 | 25 | 156 | 516 | 405 | 1,507 |
| 102 to 124 | 20 compute machines are paused for 5 s | 834 | 29 | 301 | 666 | 263 | 1,553 |
| 125 to 163 | A memory server returns with an empty disk | 360 | 38 | 1,310 | 413 | 187 | 1,152 |
| 165 to 188 | A zone loses power for 15 s | 107 | Few completed | 2,697 | 91 | 46 | 334 |
| 190 to 210 | The zone is back | 185 | 84 | 3,614 | 408 | 176 | 1,348 |

These links carried only about 1.5 GB/s, so 1M was two thirds of their limit and not half. Neither single server was a member again when the zone failed. The network did not restore the links from the first one to four machines, and we did not trace the second. The pool then stopped until the zone returned. No answer was wrong, and the final scan of all 144 million entries was right. `check` was not run.
