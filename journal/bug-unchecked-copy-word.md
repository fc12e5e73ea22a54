# A copier ignored the result of its last swap

**Found by.** A model-run review of the commit marks. No run has shown an effect.

**Cause.** A copier swaps its lease in the copy word for the marker of the group. It then removed the commit marks and let writes start, whatever that swap had found.

**Why it lost nothing.** Only two others change a word that names a lease. A writer marks a precopy as dirty, which counts as complete and involves no commit mark. Another copier first revokes the lease on every member or
is in a later epoch, so the swap is rejected. The simulator checks that for each `CAS` on a word with a foreign lease.

**Fix.** The copier repeats the group if the word has any other value. A read also waits for a copy only if its shard has a transfer, which every configuration already ensured.

The other swaps of the pool whose result is unused:

| Swap | If it fails |
| --- | --- |
| An unlock, the cached bit, the end of a rollback | It cannot: only the holder changes that word until it is revoked. |
| The removal of a commit mark | A later commit has its own mark there, or another worker has removed it. |
| The clean bit of a group | A writer has zeroed the token, and the group stays dirty. |
| The release of the copy lock of a transfer | That lock only divides the work. |

**Tests.** `a_copier_whose_copy_word_has_changed_copies_the_group_again` changes the word in the memory of the server. `apply_checked` requires the transfer after each change.
