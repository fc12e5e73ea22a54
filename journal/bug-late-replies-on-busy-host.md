# Open: an overloaded `serve` replies late on a busy host

**Found by** repetitions of a model-run test of the RESP server on 861e8fe.

**How it shows.** 200 connections stream `SET`s into one thread, whose memory servers have 70 ms of latency. In 4 of 9 runs beside other load, replies to other clients took more than 2 s, and at most 2.9 s.
In three runs with a raised scheduling priority, none took more than 1.7 s.

**Cause.** It was not traced. The thread probably lacked processor time. Since [the deadline of a write is exact](bug-delegated-write-outlives-deadline.md), it also searches its pending requests more often while writes expire.

A later attempt did not reproduce it. With the same load and a load average of 50 to 90 on 32 cores, the slowest reply took 1.41 to 1.70 s in six runs, and 1.49 to 1.72 s in three runs of 55b4b4f5.

No fix was tried, and no test shows it, since it depends on the host.
