# Bug: a batch over large values took four times the memory bound

**Found by** independent, model-run tests of batches and of clients. One transaction of 70 KB that deleted 4,096 values of 64 KiB took 1 GiB in `serve`, whose bound was 272 MiB, and always timed out.

## Cause

The owner fetches and keeps the previous value of each key, and copies it into an envelope. Only the number of keys was bounded.

## Fix

An attempt by single writes first reserves memory. If 64 KiB for each key fit into a budget of 8 MiB, it takes that. Otherwise it looks up the lengths of the values, which the leaves have, and waits for that many bytes of a budget of 32 MiB. A batch that needs more is refused with that cause, before it has read a value. The process of the original test now stays at 49 MiB.

Such a batch could succeed only if its envelopes referred to the present overflow nodes, which changes the format. A window over the steps would not help, since an abort and the evaluation need all previous values.

## Test

`a_batch_whose_keys_have_too_many_bytes_of_values_is_refused_without_reading_them`.

## Cost and limits

A batch of more than 128 keys, or one beside that many running keys, takes one more round trip and a lookup for each key, unless it is direct. In the simulator, `paired-updates` on 200,000 entries with two workers and a round trip of 1 ms is such a case. At 100,000 and 150,000 operations per second it took 10 and 15% more bytes and 4 and 7% more verbs than a build without the lookups. The p50 of a batch rose from 20 to 22 ms and from 22 to 24 ms, and the p99 by a third. That build also lacked the pause between groups.

A holder could instead refuse the first step on a large value without returning it, which would cost small values nothing. That needs a new message, and a second attempt. It was not built.

A batch over more than 32 MiB used to succeed with a long timeout, and is now refused. A value that grows between the lookup and the step is not counted. A worker that settles the batches of others has only their bounds.
