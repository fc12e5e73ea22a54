# Partial failures of one link kept the whole pool unusable

**Found by** a model-run test with packet filters on real processes. No answer was wrong.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A member whose path dropped large packets was never evicted. Sessions kept ending, and 25 to 70% of the writes failed. | The probe of a suspect and the next join sent only small frames, so nobody voted. | After a session has ended for the silence of a member, the join counts it as missing until 16 KiB have passed both ways. |
| A member that two of three processes could not reach was evicted and readmitted every 5 s. | An eviction needs most votes, and a readmission needed the probe of one worker. | A worker that has reported the server in two epochs keeps reporting it until it reaches it. Most votes then block the readmission. |
| A server that received slowly was evicted and readmitted every 3 s. | The probe of a candidate only read from it, and the copies write to it. | The probe also writes 256 KiB. |
| `add` admitted a very slow server again after each eviction, and never returned. | It had no probe. | After one eviction it runs that probe, and fails. |

A backoff between readmissions was rejected: the outages would only be rarer, and a healed server would wait.

**Cost.** A partial partition still causes two evictions, since a worker objects only after one readmission has failed for it. That keeps all other evictions free of probes by every
worker. A readmission reads the reports once more. The probes use 512 bytes of the metadata region.

**Tests.** `membership/partial_failures.rs`, and `an_addition_does_not_admit_a_very_slow_server_twice`.
