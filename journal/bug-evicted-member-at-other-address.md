# Open: `recover` ignores an evicted member that answers at another address

**Found by.** A model-run test of the recovery from evicted members.

**How it showed.** One server stopped gracefully and was evicted, another crashed before the re-replication ended, and both
restarted with exchanged volumes or addresses. `recover` did not refuse, and listed 16.5% of the keys as lost. Without the
exchange it lost none.

**Cause.** `FormerCopies::connect` and `prepare_reinstatement` look only at the former address, and take another incarnation there
as proof of a loss.

**Fix.** None yet. Both should find the server by its incarnation, as a join does.

**Test.** None yet.
