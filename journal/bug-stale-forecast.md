# A stale forecast sends lookups to the lock

**Found by** a model-run test of the read path. After a range delete had merged the leaves of a run, every lookup of one worker in that range took 14 round trips and the
lock, so a paused writer blocked it for a second.

**Cause.** The linked leaves of a known forecast override the parent, since their downlinks come late. Only a read of the tail dropped a forecast, and these lookups never read the tail.

**Fix.** A forecast is dropped when one of its linked leaves, read whole, has no current block for the key. That also removes a forecast whose prefix was taken from the wrong key,
which is possible above 24 bytes. Such a prefix misdirects reads, but no answer depends on it.

**Cost.** A torn read of a whole leaf can drop a good forecast, which the next read of the tail restores. **Test.** `a_forecast_is_dropped_when_its_leaves_have_been_merged`.
