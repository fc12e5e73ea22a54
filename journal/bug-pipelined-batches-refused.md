# Bug: a pipeline of large batches was half refused

**Found by** an independent, model-run test of the connectors. The only client pipelined 400 `MSET` commands of 1,000 pairs, and 214 got `TRYAGAIN`.

## Cause

A connection started up to 128 batches of any size. A worker runs 4,096 keys at a time, and sheds the batches that have waited for half of their timeout.

## Fix

A batch counts toward the window of its connection with the number of its keys, if that exceeds the 32 of any range command. The later ones wait in the connection, where their timeouts do not run.

## Test

`the_weight_of_a_large_batch_is_the_number_of_its_keys` has the accounting. Whether the refusals show depends on the speed of the host.
