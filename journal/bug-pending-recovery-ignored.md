# `recover` reported success just before the pool stopped

**Found by** a sweep over 1,600 seeds of the simulated random losses.

**How it showed.** In two seeds, `recover` found nothing to do, and the pool then stopped until another `recover` ran. Nothing was lost.

**Cause.** An earlier `recover` was killed when its first change was accepted and not installed. No member was missing any more, so the next one saw an intact pool. A worker then installed the change.

**Fix.** If no member is missing, `recover` first installs an accepted change, as a worker does.

**Cost.** One round trip per inspection of an intact pool.

**Test.** `a_recovery_finishes_one_whose_first_change_is_only_accepted`.
