# The entries of a long evicted server won over a newer dump

**Found by.** Two independent, model-run tests of the manual and of the operator's commands.

**How it showed.** A server was evicted, all keys changed, a dump was taken, and two disks were lost. After the runbook, up to 15% of the keys were older than the dump, and deleted keys were back.

**Cause.** `recover` exported the replicas of the evicted server, the runbook restored exports first, and the first value of a key stayed.

**Fix.** A complete dump deletes the emptied ranges before it loads them, and an export file is refused afterwards. See [the rules](repair-rules.md). Forgetting former members earlier was rejected, since their entries may be the only copy.

**Cost.** An exported value that is newer than the dump now needs the replay.

**Test.** `the_runbook_restores_every_key_after_an_eviction_and_the_loss_of_two_servers`
