# A thread that a client adds joins another pool

**Found by** a model-run test of the Rust library.

**Symptom.** A client was given one address. That member was drained, and its address was reused in another pool. Under load
the client added a thread, which joined the other pool: 4,992 of 10,000 acknowledged keys read as absent, and as many writes
went there. After all servers had lost their data and `init` had run again, added threads answered `None` instead of
`PoolLost`. And after one failed addition, a client never added a thread again.

**Cause.** Each thread had a `Joiner` of its own, which knew only the addresses of the options. The pool id, the members and
the used starts were per thread. The saturation monitor was removed before an addition, and not restored after a failure.

**Fix.** The threads of a `Client`, of `serve`, of `dump`, of `restore` and of `check` share a `PoolIdentity`: the latest configuration and
the latest used start of each member. The first configuration that any thread reads decides the pool. A failed addition is
repeated after 1 s.

A thread copies the shared starts before each survey, and not when it judges a server. Otherwise a list of starts that was
received just before a graceful restart would lack the start that another thread has used since, and a healthy member would be
evicted as an old image.

**Cost.** A mutex and one copy of the configuration per epoch and thread. No request takes that mutex.

**Tests.** `membership/pool_identity.rs` of the simulator, which also shows that a worker without the identity joins, and
`an_added_thread_stays_with_the_pool_when_its_address_leads_to_another` and `a_failed_addition_is_repeated_after_a_delay` in
`farleaf/src/client/thread.rs`.
