# go-redis could run a pipeline twice

**Found by** a model's reading of go-redis, in [resp-overload.md](resp-overload.md). It was not seen with the real client.

**Symptom.** go-redis writes a whole pipeline, and resends it if the first reply is `TRYAGAIN`. If the pipeline stalls exactly between two
commands until the first has failed, the server knows of no later write, replies `TRYAGAIN`, and then applies the rest twice.

**Cause.** RESP does not mark the end of a pipeline.

**Fix, in part.** go-redis names itself with `CLIENT SETINFO`. Its write buffer has at least 4,096 bytes and a TCP segment at least 536, so
a pipeline that ends before 512 bytes is complete. From that size on, the first reply to this client is `UNKNOWN` instead of `TRYAGAIN`.

**What remains, and why.** With `DisableIdentity`, or behind a proxy that divides short writes, the server receives the same bytes at the same
times as from a client that sends one command, reads `TRYAGAIN`, and sends another. That client must get `TRYAGAIN` and must have its next
command run. No reply is right for both. Never replying `TRYAGAIN` first would take the code from every client that does not pipeline.

**Cost.** go-redis no longer retries by itself a command or a pipeline of 512 bytes or more that was not applied.

**Tests.** `go_redis_gets_tryagain_only_for_a_pipeline_that_is_too_short_to_be_divided`, and for the rest the expected failure
`go_redis_with_disabled_identity_gets_no_tryagain_within_a_divided_pipeline`.
