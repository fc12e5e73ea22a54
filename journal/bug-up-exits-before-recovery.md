# `up` advised `recover`, and stopped the servers that it needs

**Found by.** A model-run test of the operator's tools.

**How it showed.** With two of four images missing, `up` exited after 5 s. Its other advice was to remove the data directory.

**Cause.** It only warned of a stopped pool, and the failed join of its RESP server then ended it.

**Fix.** It keeps the memory servers running, and starts the RESP servers once the pool serves.

**Test.** `up_keeps_the_memory_servers_of_a_stopped_pool_until_it_is_recovered`
