# `RESET` behind large replies closes the connection

**Found by** an independent, model-run test of the memory limit of unauthenticated connections.

**Symptom.** With a password, a pipeline of 250 `GET`s of 60 kB, an `INCR` and a `RESET` got none of its replies.

**Cause.** `RESET` logs the client out as soon as it is parsed. The memory of the commands before it then counted toward the 10 MiB of unauthenticated connections, and the largest of those is closed.

**Fix.** That limit applies only to connections that have never sent a valid password. One that has could take the same memory by staying logged in. After `RESET` it still has the small request limit, and must log in again in time.

**Test.** `the_replies_before_a_reset_do_not_count_toward_the_budget_of_unauthenticated_connections`.
