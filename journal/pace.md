# A pace for each link, and a holder that skips it

## Problem

In 0.4.1 the frames of all links left in [rounds](rounds.md), and an insert waited for 6.2 rounds on the fast network
and 8.3 on the slow one. The latency limit therefore forced short rounds: 430,000 frames/s at 7M ops/s, with half of the
CPU time in the kernel. A model of the traffic carried 15M ops/s with 144,000 frames/s when links were paced at 3 ms and
only the steps of a holder left at once.

## The pace

The model had a fixed pace. A real one must be zero on an idle pool, and must not slow callers that wait for their results.

| Signal | Verdict |
| --- | --- |
| A multiple of the queueing delay alone | On one machine the wake-up of a server is 40 µs of "queueing", which would make a closed loop five times slower. Rejected by calculation. |
| The idle time of the worker | The simulator has no processor time, so no test could count it. |
| The outstanding operations, at 2 µs each, up to 3 ms | Chosen for the worker. A closed loop of n operations then waits no longer than they take to process. In an open loop the pace grows by itself as the rate nears one operation per 2 µs. |
| 8 times the queueing delay beyond 200 µs, up to about 175 µs per worker | Chosen for the server, and also bounded by the outstanding operations, so a lone request is never paced. |

A link takes the longer of the two. Frames of 64 KiB and control calls skip it.

## The chain of an insert

| Frame | From | Paced |
| --- | --- | --- |
| The request and its doorbell | Sender | Yes |
| The doorbells, and the rings that are due | Holder, once per pace | No |
| The rest of the rings, if over a fifth was missed | Holder | No |
| New leaves, if the commit splits | Holder | No |
| The backup | Holder | No |
| The primary, and the answers if it is the holder's home | Holder | No |
| The answers otherwise | Holder | No |
| The read of the answers | Sender | Yes |

Answers need no doorbell: their sender knows whom it awaits, and a chunk validates itself.

A late insert goes to a leaf on another primary, and a punctual one often splits its tail. So the mean is below 6 only if most
requests are read in the frame of their doorbell, which costs bytes. A ring is read ahead if the likely length of its next chunk
is at most a factor times the mean. Parcel mix in the simulator, one seed each:

| Factor | Fast, 24 workers, 15M ops/s: frames | Mailbox bytes per operation | Insert p50, ms | Slow, 200 workers, a tenth of the load: frames | Mailbox bytes |
| --- | --- | --- | --- | --- | --- |
| Never | 6.59 | 30.2 | 6.7 | 6.65 | 115 |
| 1.75 | 6.31 | 37.7 | 6.5 | 5.84 | 149 |
| 2.5 | 5.63 | 39.7 | 5.7 | | |
| 3 | 5.61 | 39.8 | 5.8 | 5.80 | 147 |

The factor is 2.5, and 1.75 once frames queue for 0.5 ms. With 2.5 there, the test of 200 workers at their peak missed its p99.

| Steps of the holder | Fast, a quarter: insert p50, ms | Frames/s | Slow, a tenth: insert p50, ms | Frames/s |
| --- | --- | --- | --- | --- |
| Paced | 10.0 | 8,700 | 126 | 49,300 |
| Expedited | 4.4 | 23,800 | 89 | 49,500 |

## One commit per pace

A holder has about 12 tails, whose backups, new leaves and parents are on most of the 12 servers, and each cycle expedites them all. With one cycle
per pace, those frames replace paced ones. 26 simulated workers with processor time, 10M ops/s:

| Pace per operation, and its bound | Cycle | Frames/s | Bytes | Writes per commit | Insert p99, ms |
| --- | --- | --- | --- | --- | --- |
| 2 µs, 3 ms | Half a pace | 455,000 | 441 | 7 | 5.6 |
| 4 µs, 3 ms | Half | 270,000 | 417 | 14 | 6.7 |
| 4 µs, 3 ms | Three quarters | 203,000 | 406 | 20 | 9.0 |
| 4 µs, 3 ms | One | 170,000 | 398 | 26 | 9.6 |
| 4 µs, 2.5 ms | One | 198,000 | 401 | 22 | 8.1 |

The pace is now 2.5 µs per operation, up to 2.5 ms, with one cycle. 4 µs would halve the rate of a caller that waits for a few hundred results. On the
slow network the longer cycle also finds a chunk in most rings, which brought the frames of an insert from 6.05 to under 6.

## What went wrong

- The length in a chunk header tells a reader of answers how much more to read. Old bytes of the ring match the 7-bit tag of a header
  once in 128 reads. A false length above the capacity of the ring was never withdrawn, so every later poll read the whole ring: 1,931
  bytes per insert, against under 800. The read now grows toward that length in steps.
- Senders no longer poll a home of their own, so some links carry only heartbeats. Those saw a stall of 400 ms as one of 136 ms, their
  silence timeout did not grow, and a server that answered ever later cost a worker its session. A late frame now counts the idle time before it.
- After a pause, a holder unlocked its idle leaves before it had read the requests that would have renewed them. A lock now expires by the time of the last completed poll.

## The frames of 200 workers

200 compute and 24 memory machines sent about 300,000 frames/s, and the model sent 162,000. We looked for frames that serve no purpose, and found another pace: the median worker had 20 ms, and the model 35 ms.
4,800 links at 20 ms send 240,000 frames/s. On the two links that we checked, the pace explains over 90% of the frames. A longer one would add to the two paced waits of an insert, whose p99 was already above the limit, so it stays.

200 worker processes on one machine with 32 cores and 12 memory servers completed 2.1M to 3.0M operations per second, in three runs with 30 million entries, and were seconds behind. They sent only about 65,000 frames/s.
An operation took about three times its usual processor time. Smaller copies of that setup had a flat profile, which suggests cold processor caches. **A wrong guess:** the wake-ups of the generators, every 100 µs, are not the main cause.
The two runs that woke them every 2 ms fell behind too.
