# Open: during a re-replication, lock words can name an ended lease for more than 2 s

**Found by** the model-run test that showed [the delayed writes](bug-rollback-copies-delay-writes.md).

**How it shows.** After a memory server and a busy compute server are killed together, `check` counts hundreds of stale locks for about 5 s at 1 Gbit/s.
A write takes such a lock over, and waits only for its own group. The splits and claims of the lease are settled only after the last copy.

**Cause.** A rollback must follow the copy of its group if the lost server was the backup. That takes 1 MiB per locked group.

**Options.** A rollback record would list the leaf as lost after a second failure. Replacing the lock with a commit mark would change the count of `check`,
but no wait of a client, and the takeover of a mark would need the rules of a rollback. Neither was built.

**Test.** `no_lock_word_names_an_ended_lease_after_2_s_of_a_re_replication`
