# Batches and scans of large values timed out in their own queue

**Found by.** A model-run test of the library.

**How it showed.** On a healthy pool, and at every repetition: a `put_many` of 4,096 values of 64 KiB at 1 Gbit/s, a `get_many` of 1,500 at 100 Mbit/s,
and `farleaf scan` of 400 at 20 Mbit/s.

**Cause.** Each started more bytes at once than its link carries within the timeout, which runs for all of them together. A message of a batch
was bounded only by its number of requests, and a scan read two pages per thread on any link.

**Fix.**

| Call | Rule |
| --- | --- |
| Both batches | At most 256 requests run at once, whose leaves are 1 MiB. |
| `put_many` | A message has that many writes, and ends at 1 MiB of entries, or [less on a slow link](bug-put-many-loses-lease.md). |
| `get_many` | It cannot know the sizes. If lookups time out while others of their message have returned, it repeats them, in messages that grow again from one lookup. Each repetition follows progress, so the call ends. |
| A scan | It reads as many pages at once as take a quarter of the timeout, by the bytes that it has received in about the last timeout. |

A `get_many` that starts with small messages was rejected: a few small values say nothing about the next.

A second model-run test showed that the first fix was incomplete. A scan judged the link by the time of one page, which can be short. A `put_many` counted only its own
bytes, although each small write can move a whole leaf. Sizing each message by the speed of the previous ones failed too: adjacent keys are cheap, and the next may not be.

**Cost.** A batch takes one round per 256 keys instead of 4,096. A `put_many` of 500,000 ascending keys took 2.1 to 3.2 s instead of 1.7 to 1.8, in a test build on a busy host.
A `get_many` that includes an unavailable key among others fails after two timeouts.
A link must still carry 1 MiB to both copies within the timeout, besides its other traffic. With 8 workers on 1 MiB/s, 256 lookups of absent keys took 1 to over 3 s.
The expected failure `a_get_many_of_large_values_ends_at_256_kib_per_second` shows that limit.

**Tests.** `library/slow_links.rs`. Each failed before its fix. The scan above also passed 3 of 3 runs with a rate limit of the kernel.
