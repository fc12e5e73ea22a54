# On a very slow link, writes of large values ended one session after another

**Found by** a model-run test of [the repetition of interrupted transfers](bug-put-many-loses-lease.md), which caused it.

**How it showed.** At 2 or 3 Mbit/s and a timeout of 60 s, a pipeline of 16 `SET`s of 64 KiB ended 9 to 26 sessions, and failed after 62 s. Writes of another server to that leaf had unknown outcomes meanwhile.

**Cause.** The heartbeats waited behind the values of one commit, so the transfer itself ended the session. The next session posted the same values.

**Fix.** A write runs again only once. At such a rate the pipeline still fails, as it does on b4c00d9, and with an unknown outcome although no commit has begun.

**Test.** `a_write_whose_transfer_ends_every_session_runs_again_only_once`.
