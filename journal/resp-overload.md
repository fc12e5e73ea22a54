# The RESP server in overload

## Memory

100 clients that pipelined 128 `RANGE` commands over values of 1,000 bytes took one thread to 2.4 GiB. The limits covered socket
buffers and the lookups of one connection, but neither pages nor the sum over connections.

| Option | Verdict |
| --- | --- |
| Close the largest connection | The earlier rule. It closes clients that read their replies, and acts after the memory is taken. |
| Reserve the largest possible result | A hard bound, but 256 MiB hold only 2,000 lookups or 120 pages, which limits the rate at a long round trip. |
| **Reserve an estimate, and check the result on arrival** | Chosen. A page that does not fit is shortened, which the protocol allows. A value that does not fit is dropped, and its lookup runs again with a full reservation. |

A quarter of the budget is divided equally, so clients that never read cannot take all of it. If incomplete requests alone fill the budget,
the largest one may exceed it, since otherwise none could finish.

| One thread, 12 s | Resident MiB at the start | Peak | Closed clients that read |
| --- | --- | --- | --- |
| 100 clients, 128 pages each, reading | 61 | 168 | 0 |
| 400 clients, the same, not reading | 56 | 302 | |
| 400 clients, 1,024 values of 64 KiB each, reading | 56 | 144 | 0 |
| The same, not reading | 64 | 286 | |

## Retries that sustain an overload

Open-loop clients sent pipelines at 30% of the measured capacity, with a timeout of 0.5 s and 4 attempts, each on a new connection after a
timeout. The server was paused for 2 s. Four attempts are 120% of the capacity, so a server that finishes nothing in time stays overloaded.

Three rules end that. The commands of a closed connection are refused if others wait, or just after a pause. They run otherwise, because
a script may close its side and still read. A thread runs at most 16,384 operations, and further commands stay in the sockets, where dropping them is free.
For 0.5 s after a client has given up, the connection whose backlog began last is served first.

| Pipeline | Seconds after the pause until 80% of the earlier rate, 0.4.1 | Now |
| --- | --- | --- |
| 100 lookups | No success in 8 | Under 1 |
| 1,000 lookups | Under 1 | Under 1 |
| 40,000 lookups | 2 | 1 |
| 100 writes | 2 | Under 1 |
| 10 pages | 5 | Under 1 |
| 200 pages | Not in 8 | 1 |

Each cell is one run on a busy host. The first version put a connection that had already been served behind all others. That is an equal
share again, and with pipelines of 20,000 lookups no request succeeded after the pause. Ordering by the start of the backlog fixed it in both of two runs.
A single-threaded Python generator did not recover with either version at 100 or 40,000 lookups per pipeline. We suspect its own CPU time, and did not confirm that.

## Timeouts of stock clients

redis-py resends after 5 s, which was also the server's timeout. A stalled `SET NX` thus ran twice and reported that its own key existed.
The server now answers after 1.5 s, and a write in flight gets 0.3 s more instead of a second timeout. That precedes the 2 s of Jedis too. The price is
an error instead of a slow success when a stall lasts from 1.5 to 5 s.

go-redis 9 returns the error of a pipeline's first command from `pipelineReadCmds`, and `shouldRetry` accepts the prefix `TRYAGAIN `. So it runs the
whole pipeline again, applied writes included. We read that in its source, and did not run it.

| Option | Verdict |
| --- | --- |
| Another error code | It breaks programs that match the documented codes. |
| Fail the whole pipeline | Later writes may have been applied already. |
| **`UNKNOWN` for the first command, if a later write may take effect** | Chosen. It says less than the server knows, and is never wrong. |

RESP does not mark pipelines. The first command is the one that found the connection idle, and any input behind it counts as a write.
A client that stops exactly between two commands of a pipeline until the first one has failed escapes this rule.

## Key counts

redis_exporter 1.45 reports 0 keys for every database below the `databases` setting that `INFO` omits, and takes a missing setting or 0 as 16. Counting
needs a scan. A setting of -1 made the exporter panic, so `INFO` gives the count as `NaN`.

`valkey-cli --stat` never sends `DBSIZE`. It adds up `strtol` of what follows the first `dbN:keys` in `INFO`, so `NaN` and a missing
field both print as 0, and an error reply ends it. One value for both tools would make the exporter report -1 keys. So an earlier field,
which the exporter skips, gives `--stat` a -1. A count by a scan in the background was rejected: ioredis sends `INFO` on every connection.
