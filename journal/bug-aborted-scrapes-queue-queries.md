# Aborted scrapes queue queries of the pool

**Found by** an independent, model-run test of the RESP server.

**Symptom.** After 10 s of `GET /metrics` without a read, the endpoint gave no answer for 13 to 26 s.

**Cause.** The close dropped the future that would have stored the result and held the lock of the cache. Its query stayed queued, and the next scrape added another.

**Fix.** The query itself owns that lock and stores its result, so at most one exists.

**Test.** `aborted_scrapes_share_one_query_of_the_pool`.
