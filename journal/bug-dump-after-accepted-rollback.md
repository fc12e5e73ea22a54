# `dump` replaced the only copy of newer writes after an accepted rollback

**Found by.** An independent, model-run test of the operator's commands.

**How it showed.** Two servers returned to old images, `recover --force --accept-loss` trusted them, and the scheduled dump replaced a file with 5,000 newer values.

**Cause.** Only a salvage advanced the loss epoch, and no shard was lost.

**Fix.** Such a recovery proposes its change twice, which requires a salvage, as any interrupted recovery does. A new flag in the change would have needed a format level.

**Cost.** That recovery reads every node.

**Test.** `trusting_old_images_advances_the_loss_epoch`
