# `recover` called a healthy pool corrupt

**Found by.** A model-run test of the operator's tools.

**How it showed.** The machine of `recover` could not reach two members of a pool under inserts. In 25 of 30 runs it printed "the pool is corrupt" instead of its refusal. Nothing was changed.

**Cause.** A refusal estimates the lost ranges by a survey, while the pool may be in use. That can read a leaf before its split and the new sibling after it, and their overlap was an error.

**Fix.** The refusal is reported without the estimate then. The survey of the owner, during which no session runs, still fails on an overlap.

**Test.** `a_recovery_that_cannot_reach_two_members_of_a_busy_pool_refuses`
