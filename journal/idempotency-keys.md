# Idempotency keys

## Problem

Stock clients resend a command whose reply was lost ([resent writes](bug-resent-writes.md)). Through a proxy that dropped two replies, one `INCR` counted three times.

## Options

| Option | Assessment |
| --- | --- |
| The RESP server inserts the key with the encoded reply, in a batch with the command | It knows the reply only after the batch. It would have to guess and retry, and the library would have no equivalent. |
| It inserts the key with the command, and stores the reply afterwards | A crash between the two loses the reply. |
| **The owner of a batch stores the results when it evaluates the batch** | It has all previous values by then, so the record commits with the writes. One mechanism serves RESP in both protocols, the library and the command line. |

The key belongs to a group of a batch and not to the whole batch. So `ONCE` has the same meaning inside a transaction, which matters because the pipelines of redis-py are transactions by default.

The record starts with a hash of the operations. Without it, a key that was reused by mistake would acknowledge a write that never happened. The record has no time, since the engine reads no wall clock. Callers put the time in the key, and `trim` removes it.

## Cost

On an idle pool without the redo log, an `INCR` took 0.17 ms, an `MSET` of two keys 0.33 ms, `ONCE ... INCR` 0.46 ms and its repetition 0.37 ms. An increment needs one more step than `MSET`, which corrects the intent with the sum. The owner predicts the record for absent keys, so an insert needs no such step.
