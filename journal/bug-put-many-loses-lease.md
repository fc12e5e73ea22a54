# A `put_many` of large values lost its lease on a slow link

**Found by** a CI run, in which `a_put_many_of_large_values_ends_on_a_slow_link` got `Incomplete(LeaseLost)`. With 40 copies on three cores, 23 failed:
4 with that error and 19 with `Incomplete(Timeout)`. Pauses of the process also gave `Incomplete(HolderFailed)`.

| Cause | Fix |
| --- | --- |
| A message of 1 MiB was posted at once, and heartbeats waited behind it. A member seemed silent, or the lease expired. | A message starts at 128 KiB. It doubles while it takes at most 100 ms longer than the fastest one, and halves otherwise. |
| Each message went to the next worker. That one had the timeouts of an idle link, and could have to delegate its values to the previous one. | A call stays with one worker. |
| A write counted as possibly applied during the transfer of its value, which precedes its commit. | If the session ends during that transfer, the write runs again, [once](bug-transfer-ends-every-session.md). |
| One write that timed out behind the others ended the call. | If it was not applied and another has succeeded, it is repeated. A message that takes a quarter of the timeout halves the number of writes in the next. |

With the first three fixes, none of 40 copies failed. Repeating a write with an unknown outcome was rejected: it could take effect twice, around the write of another client.

A model-run test then found that messages of small values doubled the limit too, so a call with large values after them failed in 9 of 12 runs at 768 KiB/s. The limit now grows only
to twice the size of a fast message (`small_messages_do_not_raise_the_limit`). At 512 KiB/s even the second message takes too long, and the call fails.

**Cost.** Up to three more messages per call, and a copy of each entry. A call that includes an unavailable key can fail one timeout later.

**Tests.** `a_write_runs_again_if_its_lease_ends_during_the_transfer_of_its_value`, `the_size_of_messages_follows_the_rate_of_the_link_and_not_its_latency` and `library/slow_links.rs`.
The CI run left no trace of why its lease ended, and the [other tests of a process](bug-test-process-blocks-poll.md) can block a thread for longer than a lease.
So each test on a slow link now runs in a process of its own, with the same workload, limits and assertions.
