# The client settings of the guide let writes run late or twice

**Found by** an independent, model-run test of what Farleaf assumes about its dependencies.

**Symptom.** With the recommended settings, ioredis sent a `SET` seconds after it had failed with a timeout. redis-rb, which had no setting, counted one `INCR` twice. Lettuce had no row.

**Cause.** The table came from reading, and no test ran it. ioredis keeps a timed-out command in its offline queue, and redis-rb reconnects and repeats once. A server [cannot tell](bug-resent-writes.md) either from a new command.

**Fix.** The table has `enableOfflineQueue: false`, `reconnect_attempts: 0` and a row for Lettuce, and marks the rows without a test.

**Test.** `test_guide_settings.py` runs the clients through a lost reply and a restart.
