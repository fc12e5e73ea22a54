# A slow memory server was evicted and readmitted every few seconds

**Found by** a model-run test with slow links.

**Symptom.** In the simulator, a restarted server was evicted 10 to 14 times per minute at 200 to 600 ms of delay in a pool of three, and 8 to 12 times at 62 KB/s.

| Cause | Fix |
| --- | --- |
| Raising a new member to the epoch takes about ten round trips. The join counted all of them as silence, and voted after 1 s. | Each reply during the first raise restarts that time. |
| The probe of a candidate sent no data, and a pool of two skipped it. | A candidate must open a lease, and transfer one chunk of a copy, in about 750 ms each. |
| While a shard had no backup, any server was admitted. At 600 ms or 62 KB/s it was evicted up to 30 times in 2 minutes, or stopped a pool of one member that had been readable. No copy finished. | The probe applies then too, with 900 ms. |

**Failed attempt.** The probe alone, with the silence timeout as its limit, left 5 to 10 evictions per minute under delay.

**Result.** One eviction in each of 16 cases. In a pool of three, a server stays a member at up to 400 ms.

**Cost.** A server beyond those limits stays out until it is faster or `add` admits it, also if that leaves two members. Each probe of an answering server moves 256 KiB each way.

**Open.** If such a server is the only room for backups, the redundancy does not return, and those shards take no write. Up to 400 ms of delay it does return. Admitting a slower one was
the earlier behaviour, and failed as above: a worker takes 500 ms without a reply for silence, and a lease ends after 1 s. Longer timeouts would break the 2 s bound on locks.

**Tests.** `membership/slowness.rs`: `a_slow_server_is_not_evicted_and_readmitted_repeatedly`, `a_slow_server_restores_the_redundancy_if_no_other_has_room`, and the expected failure
`a_very_slow_server_restores_the_redundancy_if_no_other_has_room`.
