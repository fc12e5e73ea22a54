# `recover --accept-loss` could give up members of a serving pool

**Found by** a model's review of the recovery steps.

**Symptom.** The last step of a recovery runs while the pool serves. If two members were silent for a second just then, it removed them, emptied their ranges
and succeeded.

**Cause.** `--accept-loss` implied `--force`.

**Fix.** It does so only while no ranges are listed. With a list, the operator accepts that list, and a further risk needs `--force` too.

**Cost.** None.

**Test.** `scenarios/salvage/old_data.rs`: `accepting_a_listed_loss_gives_up_no_silent_member`.
