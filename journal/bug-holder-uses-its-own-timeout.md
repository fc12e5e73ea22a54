# A holder cancelled the writes of others by its own timeout

**Found by** simulator seed 100793 on a286ef8a, in which a batch that ran alone timed out after 5 s in a full pool.

## Cause

A holder declines a request after half of the timeout, and cancels its commit after three quarters, so that the sender can still report it as not applied. It used its own timeout for that.

The holder of the seed had a timeout of 400 ms, and the sender one of 5 s. One step had a large value, and with scarce nodes and a slow network its commit took about 390 ms. The holder cancelled it each time just before the write, and the sender repeated it until its own timeout. `serve` and the library have different defaults, so real pools mix timeouts too.

## A wrong guess

The repetitions looked like a write that is parked for an echo while the cache time of its lock ends during the transfer, so that each new lock needs a new echo. We renewed the cache time after the transfer, and swept 72 combinations of round trip, link rate and free nodes. None repeated a write with or without that change. A trace then showed that the echo was current each time.

## Fix

From format level 5 on, the status of a sender has its timeout, and the holder uses that. The default of 5 s is omitted. Any other adds about two bytes to a status.

Excluding the time of a transfer from the age was the alternative without a new field. A wait for the nodes of a split would have had the same effect as the transfer. Below level 5 the holder still uses its own timeout.

The two bytes changed the schedule of `such_a_key_is_committed_within_half_of_its_timeout_with_any_seed`, an expected failure whose 28 seeds then all passed. 5 of the next 100 fail, so that issue is unchanged, and the test now begins at the first of those.

## Open

One expired write cancels the whole commit, and the repetition admits new ones. An independent, model-run test used values of 20 KB and a round trip of 15 ms. A `serve` with a timeout of 100 ms kept the others from writing that leaf for 6 s, on `55b4b4f5` too. With 300 ms it did so only after this fix, in 2 of 4 runs. Cancelling at the longer of the two timeouts would undo that, and was not tried. This is the known issue S16, which has no test.

## Test

`a_holder_with_a_short_timeout_commits_the_slow_write_of_a_sender_with_a_long_one`

With the schedules of this change and of the [larger reserve](bug-reserve-smaller-than-largest-value.md), none of the first 3,000 seeds caught the seeded bug `publish-out-of-order`. `a_commit_is_published_after_a_predecessor_that_waits_for_the_consumed_offset` now catches it by a script.
