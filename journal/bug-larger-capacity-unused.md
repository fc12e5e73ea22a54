# A larger `--capacity` did not grow the pool

**Found by** an independent, model-run test of the manual.

**How it showed.** Every member was restarted empty with four times the capacity, and the pool stayed as large as before.

**Cause.** A readmission adds no shards, and the manual did not name the step that does. Shards can seldom be removed again, so a restart with a wrong option must not add any.

**Fix.** The manual has the step: `farleaf add` of any member.

**Test.** `growth.rs` restarts each member with twice the capacity, and then runs that command. On real processes, the steps of the manual took four servers from 16 to 64 MiB each, and the pool from 44 to 188 MiB.
