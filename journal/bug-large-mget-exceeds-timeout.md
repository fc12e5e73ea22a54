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
| Two clients repeated an `MGET` of 62 MiB that takes 1 s alone, and all 20 failed. Serving the oldest first cannot help: each would get half of a timeout, and waste it. | The timeout begins again after each 8 MiB of values, so a larger reply can still be late. |
| The last lookups of an `MGET` timed out soon after their start. That counted as overload, and failed waiting commands of other connections after 0.1 s. | Such a lookup counts only if it has run for half of the timeout. |

**Cost.** Beyond the capacity of a thread, `MGET`s fail with `TRYAGAIN` instead of being late: three in four with 600 such clients. While slow readers hold the memory, one of 200 KiB can wait behind larger
ones until its timeout. Each turn has a few more comparisons.

**Tests.** `one_of_several_multi_gets_of_the_largest_size_succeeds`, `multi_gets_that_wait_for_each_other_are_answered_at_their_timeout` and `the_exemption_goes_to_the_oldest_command_whichever_asks_first`. An earlier test required that no `MGET`
times out while its queue advances, which was this bug. `multi_gets_that_wait_for_each_other_all_succeed_if_their_timeout_suffices` replaces it.
