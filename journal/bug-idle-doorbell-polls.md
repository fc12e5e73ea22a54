# Bug: the polls of idle workers grew with the square of the fleet

**Found by** a model-run test of [1,600 workers on 200 machines](faults-with-1600-workers.md), in which mailboxes moved 420 MB/s, and traced in the simulator.

**Cause.** Any worker can get a request, so each polls its inbox at least every 100 ms. A poll read one doorbell per slot. With 1,600 workers that is 12.8 KB, or 205 MB/s for a fleet that has nothing to do. A change of the epoch doubles it, since the new leases get the slots behind the ended ones.

**Fix.** A sender with a slot from 256 on increments a counter in the slot of the receiver, after its doorbell. An inbox that has had no request for 1.6 s reads that counter and the first 256 doorbells, and the others only if the counter has changed or a new lease is listed. The slot of the sender decides, so the two sides need not agree on the size of the fleet. The inbox relies on the counter from format level 5 on.

| 1,200 simulated workers, parcel mix at 100,000 operations per second with 15 depots | Before | After |
| --- | --- | --- |
| Bytes of mailboxes per operation | 753 | 281 |
| All bytes per operation | 1,271 | 817 |

With 150 workers, an operation takes 133 and 515 bytes. These are single runs. The gain is smaller at a higher rate per worker: at the 2M of the run on 200 machines, the idle polls were about 8% of all bytes by our count.

**Cost.** In a pool with more than 256 slots in use, a chunk of requests takes one more verb, and the first request to an idle worker one more round trip. Smaller pools send the same bytes as before.

## Options that we rejected

| Option | Why not |
| --- | --- |
| Idle workers poll less often in a large fleet | A sender with an old hint would wait for seconds, and take the worker for a stalled holder. |
| A sender counts only after a silence | A request that the network delays can arrive after the receiver has become idle. |
| Both sides use the counter above some number of leases | Their listings can disagree, so a slow poll of all doorbells would have to remain. |

**Tests.** `an_idle_worker_reads_no_more_doorbells_in_a_larger_fleet` and `senders_with_high_slots_reach_an_idle_holder`.
