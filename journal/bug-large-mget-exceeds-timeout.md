# Open: a large MGET can wait beyond its timeout

**Found by.** A model-run test of the RESP server.

**How it showed.** 100 clients repeated an `MGET` of 4 MiB. In three runs the slowest reply took 3.4 to 5.0 s, with a timeout of 1.5 s.

**Cause.** By the code, the timeout of each waiter restarts whenever any connection gets the memory exemption, and the waiters have no FIFO queue.

**Fix.** None has been tried, and there is no test yet.
