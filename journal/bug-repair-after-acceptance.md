# `restore --ranges` after the acceptance brought deleted keys back

**Found by.** A model's review of the known limits.

**How it showed.** A key that a client had deleted after `recover --accept-loss` was restored. An acceptance during a restore had the same effect, and one after an interrupted restore left keys absent.

**Cause.** A delete leaves no trace, and only a sentence of the runbook said so.

**Fix.** That restore is refused without `--fill-absent`. A running restore is recorded in the configuration, where it blocks the acceptance, and it is fenced once it is abandoned.

**Test.** `a_repair_after_the_acceptance_keeps_later_writes_and_its_dump` and `a_loss_is_not_accepted_during_its_repair_and_an_abandoned_repair_stores_nothing_more`
