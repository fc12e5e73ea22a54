# Bug: the delayed cleanup of an aborted batch undid an acknowledged write

**Found by** an independent, model-run test of histories, by reading the code. 18 million requests under random faults had missed it. With one pause of the owner and delayed replies, a put was lost in 10 of 10 trials, and every command succeeded.

## Cause

A settler read an intent of an aborted batch, and later wrote its previous value on the condition that the key had an envelope with that id. It assumed that the intents of a decided batch never change. But an owner learned of an abort only at its commit. Meanwhile it could withdraw the intent, and wrap the key again under the same id, after a put. The delayed step then matched the second intent and stored the value from the first.

## Fix

- The step that restores a previous value has a condition of its own, `BatchStep::Restore`: the envelope must have that id and that value. The envelopes of a committed batch never change, so their removal needs no comparison.
- An owner reads its anchor after a withdrawal, while it waits for the key, and starts a new attempt if it has been aborted. A settler reads an intent only after the abort, so an anchor that is still pending proves that no settler has read the withdrawn one.

Either rule suffices. The first removes the cause, but needs a new settler and a new holder: it uses a bit of the message that earlier releases ignore. The second needs only a new owner, so during a rolling upgrade every batch of an upgraded server is safe. No stored format changes.

| Rejected option | Why |
| --- | --- |
| The holder takes the value from the envelope | A large value is written to overflow nodes before the evaluation, and a holder of an earlier release would take the step without a value for a delete. |
| A number for each wrap | It changes the format of envelopes. |
| A new id after each withdrawal | The batch would give up its lower keys at every conflict, and large batches would starve. |
| The holder accepts either value of the intent | The stale value can equal the new value of the aborted batch. |

## The same mistake elsewhere

A direct attempt keeps its id across attempts to lock, but writes only after the last one, and stores each intent once. The attempt that follows it, and each one of a group, has a new id. The anchor is wrapped once per id.

## Tests

- `batch/model/stages.rs` explores 331,736 states with stages, withdrawals, corrections, cancellations and delayed removals. It finds this bug without both rules, and no violation with either. The earlier model missed it, since its settler read and wrote in one step, and its owner never withdrew.
- `Fabric::delay_step` lets the simulator delay one step for seconds while its worker keeps its lease. `the_delayed_removal_of_a_withdrawn_intent_undoes_no_write` scripts the case, and its twin shows the loss with the seeded bug `restore-stale-value`. With that bug, the random delays of `steps_that_are_delayed_for_seconds_break_no_promise` first failed at seed 80, which is too slow to repeat in every run.

## Cost

One lookup of the anchor after each withdrawal, beside a wait. A batch without a conflict is unchanged.
