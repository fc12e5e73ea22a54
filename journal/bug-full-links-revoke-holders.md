# Bug: waiters revoked holders whose links were full

**Found by** a model-run test on 200 machines, in which waiters revoked 675 healthy holders, and by [later overloads](time-breakdown.md#the-release).

## Cause

A waiter revokes a holder whose slowest link has over 250 ms and eight times its own delay. That delay was the whole round trip. A holder with a backlog has megabytes in flight and a waiter a few hundred bytes,
so wherever connections share a link fairly, or the machine of the holder is the limit, the holder's own bytes made it look distant. Its successor got the same bytes and a larger backlog.
A wait for room in the redo log counted as distance too.

## Fix

Like its processor time, the transfers of a holder are work and no delay. Each link measures the *path delay* of its frames, which is the round trip without

- the time until the last notice that the frame waits for the log,
- the time that the bytes in flight, or those delivered meanwhile on all links, take at 1 MiB/s.

A holder whose round trip exceeds 250 ms while no path delay does sets the last bit of its report, which earlier releases ignore. Waiters then do not count it as distant, and allow its next report one round trip.
Their windows push back, and the holder still hands its leaves to a faster worker. The rule for pauses is unchanged.

| Simulator: a holder reads large values through a link of 2 to 4 MB/s | Runs with a revocation |
| --- | --- |
| Before | 8 of 16 |
| Now | 0 of 16 |

**Cost.** A busy holder that really becomes distant is revoked later or not at all, and its waiters wait until it has handed its leaves off.

## What failed

| Option | Why |
| --- | --- |
| Keep every holder that answers | One with 600 ms of delay answers too, and delays the others for seconds. A sender that is ahead of the watermark gets no answer from a healthy one. |
| Measure the distance on a second connection (not built) | It queues behind the bytes of the holder if the link of its machine is the limit. |
| Compare the rate with that before the delay (not built) | An idle holder has no rate to compare with. |
| Count only the bytes in flight when the frame left | Later frames overtook small ones, and a holder with 3 MB/s was revoked. |
| Report the path delay in place of the round trip (not built) | The windows of the senders and the choice of a proxy need the round trip. |

## Open

From outside, a holder that moves less than 1 MiB/s looks like a distant one, and is revoked. So is one that is paused for 0.7 s if its next reports then wait 0.4 s behind its own burst, which we saw at 3 MB/s.
`a_holder_whose_full_link_carries_500_kb_per_second_keeps_its_lease` is the expected failure. The first version of this fix [kept such a holder](bug-throttled-holder-keeps-lease.md), which was worse.

**Tests.** `a_holder_with_full_links_keeps_its_lease`, `a_holder_with_full_links_that_is_paused_repeatedly_frees_its_locks_within_2_s` and `the_path_delay_excludes_the_time_of_transfers_and_of_waits_for_the_log`.
