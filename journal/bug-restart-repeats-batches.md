# A rolling restart ended the attempts of one batch several times

**Found by** an independent, model-run test of restarts, on shared cores. Seven graceful restarts of memory servers failed 38 of about 52,000 requests beside contended batches. Without restarts none failed, but the slowest took 906 ms of its 1.5 s.

## Cause

The restart of a memory server takes four changes of the epoch: its eviction, its return, and the start and the end of its moves. Each ends the attempts of all batches, which then start again. A planned change waits while a write has already waited for the previous one, but that rule counted only writes of one key. So a batch that took longer than the 400 ms between two changes lost its progress at each of them.

## Fix

The rule counts batches with a write too. A readmission or a round of moves can thus wait longer beside slow batches, up to the same limits as before.

Letting a drain finish the running attempts was not built. All other writes would wait for the queues of contended batches, and a commit that is in flight when the drain ends has an unknown outcome.

## Results

The simulator ran 5 workers with a timeout of 1.2 s, a round trip of 0.5 ms and syncs of 1 ms. A quarter of the requests were batches, a tenth were transfers between 20 accounts, and a twentieth used snapshots. Each run restarted five servers in turn.

| Clients and keys | Slowest request without restarts | With restarts, before | After |
| --- | --- | --- | --- |
| 10 on 300 | 171 ms | 269 to 290 ms in 3 runs | Not run |
| 25 on 2,000 | 383 ms | 517 to 1,211 ms in 8 runs, 2 timeouts | 645 to 1,030 ms, no timeout |
| 40 on 300 | 993 ms | 7 timeouts in 3 runs | 3 timeouts in 3 runs |

Those eight runs do not show a gain by themselves. The batches of different workers [get their keys in no fair order](direct-batches.md#batches-that-share-keys), which dominates the slowest request.

## What is open

A batch still loses one attempt to a change, and then waits for the next epoch. It can therefore time out in a restart if it takes more than about a third of its timeout without one. In the test below, batches of 0.5 s fail no longer, and 11 of those of 0.6 s fail instead of 38.

## Tests

`a_rolling_restart_fails_no_batch_that_takes_a_third_of_its_timeout`. The expected failure is `a_rolling_restart_fails_no_batch_that_takes_half_of_its_timeout`.
