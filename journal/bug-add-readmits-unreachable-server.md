# `add` admitted a server again and again that the workers could not reach

**Found by** an independent, model-run test of membership.

**How it showed.** Only the machine of the command reached the new server. There were 159 to 251 evictions in 40 s, and no write succeeded for most of that time. If packets were dropped, `add` could succeed just before another eviction.

**Cause.** After an eviction, `add` trusted its own probe and ignored the vetoes. Its lease also counted against the votes of the workers.

**Fix.** `add` and `add --replace` fail if most other processes vote against the new member, or have a veto after its eviction. They neither succeed nor start a drain before most processes have a lease on it.

**Cost.** After an eviction of its server, `add` waits 1.5 s for the vetoes. Such a server is still admitted once or twice, because the workers learn its address only from the configuration.

**Test.** `the_addition_of_a_server_that_the_workers_cannot_reach_fails`.
