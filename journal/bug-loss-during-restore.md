# After a loss during a restore, each repetition failed

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Two disks were lost during a restore into a new pool. After `recover`, each repetition failed with "safe to repeat: the key range is lost", and `recover` advised `restore --ranges`, which was refused.

**Cause.** A repetition first deletes the stored entries, and no request may enter a lost range before the acceptance. Only one refusal named that step.

**Fix.** `restore` refuses at once, and it and `recover` name the steps: accept the loss, and repeat the restore. The pool stays closed meanwhile, so no lost key looks absent.

**Test.** `a_restore_that_a_loss_has_interrupted_names_the_steps_that_finish_it`
