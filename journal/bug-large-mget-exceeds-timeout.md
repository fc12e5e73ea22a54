# A large MGET waited far beyond its timeout

**Found by** a model-run test of the RESP server. 100 clients repeated an `MGET` of 4 MiB, and the slowest reply took 3.4 to 10 s, with a timeout of 1.5 s.

| Cause | Fix |
| --- | --- |
| The timeout of a waiting `MGET` restarted whenever any connection got the [exemption](bug-held-replies-block-thread.md), and with the result of each of its own keys. | `MGET` and `EXISTS` have one deadline. As for a write in flight, it moves by a fifth once the command has the exemption. |
| The exemption went to whichever connection asked first after its end. | It goes to the oldest command. |
| New commands took the memory that became free, while old ones held incomplete replies. | A connection gets only its equal share while an older one waits. |
| The holder of the exemption read two keys per round trip. | It gets 8 MiB per round trip, for that command only. |

Each run took 10 s on a busy host.

| Version | Replies | `TRYAGAIN` | Slowest |
| --- | --- | --- | --- |
| Before | 1,092 | 0 | 6.84 s |
| The first two fixes | 1,408 | 270 | 1.83 s |
| All four | 1,953 | 0 | 0.78 s |

A model-run test of that version found two regressions.

| Regression | Fix |
| --- | --- |
| Two clients repeated an `MGET` of 62 MiB that takes 1 s alone, and all 20 failed. Serving the oldest first cannot help: each would get half of a timeout, and waste it. | The timeout began again after each 8 MiB of values. That was [undone](#large-reads). |
| The last lookups of an `MGET` timed out soon after their start. That counted as overload, and failed waiting commands of other connections after 0.1 s. | Such a lookup counts only if it has run for half of the timeout. |

**Cost.** Beyond the capacity of a thread, `MGET`s fail with `TRYAGAIN` instead of being late: three in four with 600 such clients. While slow readers hold the memory, one of 200 KiB can wait behind larger
ones until its timeout. Each turn has a few more comparisons.

**Tests.** `multi_gets_that_wait_for_each_other_are_answered_at_their_timeout` and `the_exemption_goes_to_the_oldest_command_whichever_asks_first`. An earlier test required that no `MGET`
times out while its queue advances, which was this bug. `multi_gets_that_wait_for_each_other_all_succeed_if_their_timeout_suffices` replaces it.

## Large reads

With a new timeout for each 8 MiB and each 4,096 keys, a reply took up to 10 s. By then go-redis and redis-py have resent the pipeline, with its writes.

| Change | Reason |
| --- | --- |
| One deadline for all keys | |
| A command that has timed out skips its other keys. | Failing 250,000 keys, 128 per turn, took another 1.9 s. |
| Reads above 8 MiB or 32,000 keys run one at a time. A sample of each shows its size. | They shared the links, and most timed out together. |
| When one times out, so do the waiting ones that have used a fifth of their timeout. | Each got its turn too late. With five clients and a command of half a timeout, none succeeded. |

16 clients repeated an `MGET` of 62 MiB for 8 s, with 6 ms of latency.

| Version | Replies | `TRYAGAIN` | Slowest |
| --- | --- | --- | --- |
| Before | 18 | 54 | 4.94 s |
| The first two changes | 7 | 82 | 1.84 s |
| All four | 23 | 88 | 1.54 s |

The sample first had four keys. A model-run test then showed that an `MGET` of 70 KB waited in the queue if its first value had 64 KiB. The sample now doubles until it has 256 KiB
(`a_small_multi_get_whose_first_value_is_large_waits_for_no_large_read`).

One test failed on a busy host, because the `MGET` of its slow reader no longer had more than one timeout. It now uses latency instead, and the other tests repeat that step of their setup.

**Cost.** A read that takes longer than `--timeout` alone now always fails, such as 250,000 keys at 50 ms of latency. So do those beyond the capacity of a thread, which a model-run test
reported for 32 concurrent `EXISTS` of 150,000 keys. Four clients with `MGET`s of 10 MiB got 20% fewer replies on loopback, and 30% fewer at 6 ms, in one run each.

**Tests.** `multi_gets_of_the_largest_size_are_answered_at_their_timeout` and `a_read_of_many_windows_of_keys_has_one_timeout` replace two tests that required a late reply.
`large_reads_finish_one_after_the_other` fails without the third change, and `large_multi_gets_keep_succeeding_while_their_clients_overload_the_links` without the fourth.
