# Where the slowest inserts through RESP spend their time

## Problem

Through RESP the parcel mix saturates at about 6M operations per second, but holds p99 10 ms only up to 1M or 2M. Valkey holds 2.5M, and `Worker` 7M. [Earlier variants](resp-cpu.md#latency) were guesses, so we traced the inserts.

## Method

A temporary patch wrote the time of 11 points for one insert in 64, chosen by the hash of its key, in all processes. The machine had 32 cores, 12 memory servers, 26 compute servers with `--pin`, 5M entries and no redo log.
Variants alternated every 500 ms within one run. Each column is about 3 s of one run on `55b4b4f5`. Cells are the mean of all inserts, and the mean of the slowest 1%, in ms.

| Wait for | RESP, 2M | RESP, 4M | `Worker`, 2M | `Worker`, 7M |
| --- | --- | --- | --- | --- |
| The generator, which sends it | 0.4, 0.9 | 0.7, 1.7 | 0.1, 0.2 | 0.1, 0.5 |
| The server, which reads and routes it | 0.3, 1.5 | 0.4, 0.9 | | 0.0, 0.1 |
| The pace of the link to the mailbox | 0.6, 0.6 | 0.5, 0.6 | 0.6, 1.5 | 0.8, 1.6 |
| The poll of the holder | 1.1, 3.0 | 1.2, 1.6 | 1.0, 1.8 | 1.2, 2.8 |
| The commit | 0.8, 1.5 | 0.9, 1.0 | 0.8, 1.2 | 0.9, 1.5 |
| The answer, and the poll of the sender | 1.1, 1.8 | 1.1, 1.6 | 1.0, 2.4 | 1.2, 2.6 |
| **The earlier replies of its connection** | 1.7, **18.8** | 2.4, **7.8** | | |
| The generator, which receives it | 0.3, 0.7 | 0.5, 1.5 | | |
| p50 and p99 | 5.7, 19.6 | 7.4, 14.5 | 3.2, 6.3 | 4.2, 7.8 |
| Time that the host withheld from the cores | 1.1% | 0.4% | 0.2% | 0.2% |

- **The order of the replies is the largest part.** A batch has about 20 to 60 inserts for most of the holders, so it waits for the slowest holder. That turns p99.9 or more of the engine into p99 of the client.
- So a pause of any one core delays the inserts of all clients. In the run at 2M, the median interval of 400 ms had p99 10.2 ms, and the slowest 0.1% in the engine waited 18 ms for the poll of their holder. At 1M with no withheld time, p99 was 7.3 ms.
  A pause of a Valkey shard delays only its own connections.
- **The floor is the chain of a delegated insert,** 3.3 ms at the mean even at 2M. Its three waits follow the pace, which is 1.1 to 1.3 ms there. Frames fill every core at any rate: a worker sends 13,000 to 18,000 per second.
  A pace of 0.8 ms raised the round trip from 0.2 to 0.5 ms, and the median from 5.0 to 7.1 ms.
- The generator has a sixth of the time at 4M. Handoffs have none: under 1% of the slowest inserts were sent twice, except at 1M, where 7% were.

## Options

Cells are p99 of inserts in ms, in the median interval.

| Variant | RESP, 2M | RESP, 4M | `Worker`, 2M | `Worker`, 7M |
| --- | --- | --- | --- | --- |
| Unchanged | 10.2 | 14.1 | 6.1 | 7.8 |
| A constant pace of 1.3 ms | 10.2 | 14.0 | 5.2 | 8.8 |
| A constant pace of 1.8 ms | | 15.4 | | 7.1 |
| The same with two commit cycles per pace | 10.6 | 15.8 | 5.5 | 8.6 |
| The server preempts its generator | 10.7 | 13.5 | | |
| The same with a pace of 1.3 ms | 8.0 | 15.0 | | |
| The generator runs only on an idle core | 13.2 | 32.5 | | |
| No busy polling | 13.9 | 15.5 | | |

None is a gain at all rates. With 20 compute servers at 2M the pace was 0.3 ms, and a constant 0.6 ms gave 6.7 instead of 9.3.

## A common pace, reverted

On one machine the pace of a link jumps between zero and 2.6 ms with its last few frames. The commit "Pace near links by their mean queueing delay" makes it 8 times the mean delay of all links instead.
The simulator ran 26 workers with `--round-trip 50us --message-time 12us --processor-time 100`, one seed each. Cells are p99 of inserts and of lookups in ms.

| Variant | Parcel mix, 2M | 3M, with twice the processor time | `churn`, 1M | `late-arrivals`, 2M |
| --- | --- | --- | --- | --- |
| Unchanged | 5.6, 2.4 | 8.2, 3.6 | 6.1, 3.4 | 7.4, 3.8 |
| The common pace | 4.7, 2.1 | 7.7, 3.3 | 4.7, 2.5 | 7.0, 3.7 |
| Also, expedited frames are 0.5 ms apart | 4.7, 1.7 | 8.4, 3.1 | 4.9, 2.2 | 6.1, 2.8 |
| Also, the holder reads twice as many deviations ahead, for 5 to 10% more bytes | 4.5, 2.1 | 10.1, 4.1 | 4.6, 2.5 | |
| Also, the holder reads every missed chunk at once | 4.7, 2.1 | 8.3, 3.2 | 4.7, 2.6 | |

**Real cores did not confirm it.** Of three alternating pairs, the host withheld 1 to 25% of the time from each run. In the quietest pair, `Worker` had p99 6.2 against 6.3 ms at 2M and 8.6 against 7.9 at 7M, and RESP 14.1 against 14.2 at 4M.
The other steps of that pair were worse, and the other pairs too disturbed to compare. In overload RESP completed 5.5M, 5.9M and 6.8M, against 6.2M, 4.9M and 6.6M. Applied to distant links too, it failed three `large_fleet` tests. It deserves another measurement on a quiet host.

## What stands in the way

For p99 10 ms at 4.8M, we estimate that all but about one insert in 5,000 must leave the engine within 7 ms, on cores that also run the generators. At 4M the slowest 1% take 9 ms there. A shorter pace needs cheaper or fewer frames,
and a shorter chain needs a memory server that pushes. The code of the RESP crate has 13% of the server's samples, and its costliest line 1%, so it cannot supply that. Replies out of order would need another protocol.
