# A distant reader never got a large value that was overwritten often

**Found by.** Two model-run tests with a nearly full pool and a delayed reader.

**How it showed.** The pool had 40 to 80 free nodes, and one client overwrote a value of 64 KiB 50 to 200 times per second. At a round trip of 20 to 40 ms,
`get` of that key, `scan` and `dump` timed out.

**Cause.** A large value takes two dependent reads: the reference, then its overflow nodes. A nearly full pool reused the nodes between the two, every time, and the
reader only started again. The block that a holder sends has only the reference too.

| Option | Result |
| --- | --- |
| Delay the reuse of freed nodes | Not built. It would refuse overwrites in a nearly full pool, and a slower reader would fail again. |
| The reader takes the lock from its holder | Not built. Every such read would stop the writers for several long round trips. |
| A delegated write whose condition fails returns the value | Not built. It would wait for echoes and for shard copies. |
| A new request makes the holder read the value | Chosen |

**Fix.** After two failed attempts, a lookup or a page sends that request, or takes the lock if it is free. It keeps reading by itself meanwhile, so a failed holder does not block it.
A page that is answered this way has one entry.

**Cost.** One more kind of mailbox request. Reads that succeed at once send nothing new.

**A regression.** A distant reader that took the free lock held it for several of its round trips. In a model-run test, writes then took up to 1.8 s, and one or two per run had an unknown outcome.
A writer of large values now publishes its round trip in its scratch slot. A reader above 10 ms sends its request to the nearest of them, if that is twice as near, which costs one more round trip.
At 150 and 500 ms of delay, the longest write fell from 1.8 and 1.6 s to under 20 ms. The reader still takes the lock if that worker declines. From about 200 ms, such reads miss the default timeout.

**Tests.** `a_distant_reader_gets_a_large_value_whose_nodes_are_reused_at_once` and `a_distant_reader_of_a_large_value_delays_no_write`.
