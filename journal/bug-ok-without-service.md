# `recover` and `check` said `ok` for a pool that did not serve every key

**Found by.** Two independent, model-run tests of the manual and of the operator's commands.

**How it showed.** Both exited with 0 during an interrupted restore and beside shards without a backup, and `check` beside lost ranges. A repeated `recover` did not name the export files.

**Cause.** Each verdict covered only the work of that run.

**Fix.** Both commands derive it from the state of the pool. `check` only names shards without a backup, since their keys are intact and readable, and scripts check such pools. The list of lost ranges records the epoch at which it began, and `recover` names every export file since then.

**Test.** `an_interrupted_restore_excludes_other_clients_until_it_is_repeated`, `a_repair_before_the_acceptance_changes_only_the_lost_ranges` and the drills
