# The loss of the backup hides a write that the primary has dropped

**Found by** the analysis of [lost log suffixes](lost-log-suffixes.md). It is open, and cannot be closed with commits that involve only two servers.

**Symptom.** The disk of a primary drops the last step of an acknowledged commit, its worker crashes, and the backup is lost before the pool resumes. The old value is served, and nothing is reported.

**Proof.** Take two runs that are equal until the backup has confirmed its write. In the first the worker crashes then, the primary loses power, and the backup is destroyed. These faults are tolerated, so the pool
must resume and serve the key, of which only the old value is left. In the second the last step is confirmed and acknowledged before the same faults, and the disk of the primary drops it. No other server has
received a byte in between. So all remaining servers are in the same state in both runs, and every deterministic or random procedure serves the old value in both. A second disk that drops its step is the same case:
both servers are then in a state that a crash before the commit leaves too.

| Way around the proof | Why it was not built |
| --- | --- |
| Record the position of the last step on a third server before the acknowledgement | It adds a third sync in sequence to each commit. It would detect the loss and not repair it, since both copies are gone. |
| Send the position of the backup to a third server beside the last step | It needs no further sync in sequence, and detects two disks that drop the whole commit. It cannot detect this case, and adds a frame and a sync to each commit. |
| Treat each locked node of a restarted primary as lost if its backup is gone | The first run then loses key ranges. A power loss that destroys one disk is far more probable than a disk that lies at the same moment. |
| Evict no backup of a restarted primary | The first run then needs an operator. |

**Tests.** `lost_log_suffixes.rs`: `a_dropped_write_whose_backup_is_lost_looks_like_an_interrupted_commit` builds both runs and compares what remains. `a_dropped_write_whose_backup_is_lost_is_detected` is expected to fail.
