# A compute server with one bad link blocked the eviction of another server

**Found by** an independent, model-run test of membership.

**How it showed.** One of two compute servers could not reach one memory server. A second memory server then fell silent, and the healthy compute server served nothing for the 40 s of the observation. `status` exited with 0.

**Cause.** The impaired workers missed two failure domains, so they did not vote. Their leases on the other members still counted in the total, so the others never had more than half.

**Fix.** Such a worker abstains until it misses at most one domain. `status` reports writes as stalled if all sessions have waited for an eviction for 3 s.

**Cost.** A minority can evict a server while the majority is cut off from two domains. That was already so if the majority had no lease at all.

**Tests.** `a_worker_with_a_bad_link_does_not_block_the_eviction_of_another_server` and `the_status_reports_a_stall_only_while_no_worker_wins_its_vote`.
