# Open: a slow worker cannot change a hot key visibly

**Found by** the simulated tests of [slow workers](slow-workers.md). While others write one key more than once per round trip of a slow worker, every write of that worker to the key timed out.

## Cause

A holder applies a delegated write only with an echo that is later than every write to the key. That keeps a write whose call has returned from [overwriting a later one](late-writes.md). No echo of that worker is so late.

## Fixed

| Write of the slow worker | Why it needs no echo |
| --- | --- |
| Its condition fails. | It is a read. |
| It overwrites a present key, and the next write does not return or compare the value. | It is ordered just before that write and answered with its commit (`delegation/superseding.rs`). Nobody sees its value, so it is harmless if its call has returned. |

The cost is one test of an empty map per applied write.

## Still open

A delete, a compare-and-swap whose condition holds, and a put among writes that return the previous value all have an effect that the next write shows. They still time out.

A model-run test showed that for the put even if the slow workers are the majority: four threads with 60 or 100 ms of delay failed most of their `SET`s beside a near `SET ... GET`.
On b4c00d9 they succeed, and the near writes take up to 1.07 s instead.

The holder must know that their call has not returned. It can learn that in two ways only, and we rejected both:

- It blocks the key for one round trip of the slow worker. Each such write then stalls all others, which is [another bug](bug-slow-holders.md).
- It trusts a deadline, on which no answer may depend.

No third way exists. What the holder knows of the call is at least one delay of that worker old. A write that arrives in that time may have begun after the call returned, by a timeout or a crash
that the holder cannot have heard of. So it must be ordered after the slow write, and if its result shows that write, it must wait for it. The sender cannot promise not to return, since its client can leave.

## Tests

`hot_keys.rs`. `a_slow_worker_changes_such_a_key_visibly` is the expected failure.
