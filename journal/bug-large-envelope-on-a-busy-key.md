# Bug: a busy key with a large value starved batches, and their readers

**Found by** a model-run review, and by an independent, model-run test of the core.

## A batch

An envelope above 1,024 bytes is written to overflow nodes before its step is evaluated, so that step was a compare-and-swap on the previous value. It never succeeded while others replaced the value once per attempt. Two values of 512 bytes suffice.

The holder now reads the value of the leaf first, puts it into the envelope of a *repeated* step, and evaluates that step before the other writes of its key. A first step keeps its position, or consecutive batches would pass every single write. Predicting the effect of the earlier writes of the same commit would not work, since any of them may have to wait for an echo.

The test is `a_batch_commits_on_a_key_whose_large_value_other_workers_replace_all_the_time`. Only commits with large values run the new code.

## A reader

A lookup that has found the intent of a decided batch reads its key again. That read had a loop of its own, which never [asked the holder](bug-hot-large-value-starves-reader.md) when a nearly full pool reused the nodes of the value. It now makes one attempt, and otherwise returns to the lookup or the scan, which does ask.

The test is `a_distant_reader_that_has_met_an_intent_gets_a_large_value_whose_nodes_are_reused_at_once`.
