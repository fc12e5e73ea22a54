# `add` succeeded, and the pool never grew

**Found by** a model-run test of the operator's tools on real processes.

**Symptom.** A member restarted while `add` moved shards. The command succeeded, the capacity stayed the same, and no repetition changed it.

**Cause.** The growth ran once, for the members of that moment. A readmission added no shards, and `add` did nothing for a member.

**Fix.** A server that is evicted while the pool grows continues the growth when it is readmitted. `add` ends only when no further shard fits, so it also
uses the capacity of members that have restarted with a larger `--capacity`.

**Cost.** None.

**Tests.** `membership/growth.rs`.
