# `add --replace` with an existing member gave up the reserve

**Found by** an independent, model-run test of membership.

**How it showed.** After `add NEW`, `add NEW --replace OLD` succeeded without a warning, although `drain OLD` had refused. The next crash blocked three quarters of the writes.

**Cause.** A replacement checked the reserve only if the new server was smaller. That assumed that its capacity had not become shards.

**Fix.** It also checks the reserve if the pool had one when the command started.

**Cost.** In a pool without a reserve, the admission of the new server creates one. If the command is interrupted before its drain begins, its repetition refuses to give that up, and names `drain --force`.

**Test.** `a_replacement_by_a_member_that_has_grown_the_pool_keeps_the_reserve`.
