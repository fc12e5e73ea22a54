# go-redis could run a pipeline twice

**Found by** a model's reading of go-redis, in [resp-overload.md](resp-overload.md). With go-redis 9.7.3, `DisableIdentity` and a connection that stalls for 2 s
after 1,400 bytes, `SetNX` of a new key then returned false.

**Symptom.** go-redis writes a whole pipeline, and resends it if the first reply is `TRYAGAIN`. If the pipeline stalls exactly between two
commands until the first has failed, the server knows of no later write, replies `TRYAGAIN`, and then applies the rest twice.

**Cause.** RESP does not mark the end of a pipeline.

**Fix.** The write buffer of go-redis has at least 4,096 bytes and a TCP segment at least 536, so a pipeline that ends before 512 bytes is complete. From that size on,
the first reply to this client is `UNKNOWN` instead of `TRYAGAIN`. The first version knew it by `CLIENT SETINFO`, which `DisableIdentity` omits. go-redis 9 always
sends `HELLO`, so each connection that does and names no other library now counts as go-redis.

**What remains, and why.** Behind a proxy that divides a write of less than 512 bytes between two commands, and delays the second part for the timeout, the server receives the same bytes at the same
times as from a client that sends one command, reads `TRYAGAIN`, and sends another. Never replying `TRYAGAIN` first would make the outcome of every failed single command unknown.

**Cost.** go-redis no longer retries by itself a command or a pipeline of 512 bytes or more that was not applied. Other unnamed clients that send `HELLO` get `UNKNOWN` for it too.

**Tests.** `go_redis_gets_tryagain_only_for_a_pipeline_that_is_too_short_to_be_divided`,
`go_redis_with_disabled_identity_gets_no_tryagain_within_a_divided_pipeline` and `a_client_that_cannot_be_go_redis_gets_tryagain_for_a_large_command`. The expected failure for
the rest is `a_pipeline_that_stalls_within_its_first_512_bytes_runs_its_write_once`.
