# A paused `restore --overwrite` resumed over later writes

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A `restore --overwrite` of an old dump was paused beyond its lease. A second one stored a newer dump, and clients wrote. The first then went on, brought the old values back and exited with 0.
Commit `55b4b4f5` exited with 1, but had also overwritten keys in 3 of 4 runs.

**Cause.** A restore repeats the requests that a lost lease has interrupted. That is safe while it owns a new pool or the lost ranges, since the configuration names the owner. A restore into a pool that serves clients
owns nothing, so every new session of its workers went on. That also held for `--ranges` with `--overwrite` or `--fill-absent` after the acceptance of the loss.

**Fix.** The workers of such a restore run requests only in their first session. One more lease spans the time from its start until its loaders have joined, which includes the verification of the file.
It also begins a new epoch at its start, which ends the leases of an earlier restore that still runs, such as one whose stream has stalled. The script of the finder then showed no old value in 4 of 4 runs.

| Option | Why not |
| --- | --- |
| Repeat no request, as in `55b4b4f5` | A request that has not started yet runs in the next session. |
| An owner id in the configuration | It stops a restore only if another one follows, and not if the operator gives up and clients write. The stored form has no spare field either. |
| Go on if the session ended for a planned change | A process that is paused between two sessions has no lease whose end could fence it. |

**Cost.** Every new epoch ends such a restore, even that of a planned change, and a repetition starts over. Two of them cannot run at once. Each start is a planned change for all clients, and ends an earlier restore even if its own file is then refused.
A restore of `55b4b4f5` has no such fence.

**Tests.** `an_overwriting_restore_stores_nothing_after_a_later_one` and `a_restore_among_clients_stores_nothing_after_a_pause_beyond_its_lease`

**Limits.** An independent, model-run test of the fix paused a restore in its first 0.06 to 0.2 s, before it had a lease. It then overwrote a later restore in 10 of 10 runs. The pool cannot tell that from a restore that was started later. The same test showed that the first complete dump after an accepted loss ends such a restore, because it begins an epoch. The manual names both.
