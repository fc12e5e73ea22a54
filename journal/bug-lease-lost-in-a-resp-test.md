# Open: a healthy RESP test lost its lease once

**Found by** one CI run of `a_client_that_never_reads_is_closed_and_stalls_no_other`. Its log was not kept. The cause is unknown, and the test is unchanged.

That test writes continuously, so it is the likeliest of its process to notice any end of a session.

| Guess | Experiment | Result |
| --- | --- | --- |
| Contention among the tests | 39 runs of the suite with 32 test threads on a busy host, 15 of them on two cores | No failure |
| The large buffers of the blocked client stall the server's thread | The time of each turn, in 12 of those runs | None above 120 ms |
| A stall of the whole host | Pauses of the process of 0.9 to 2.5 s, 6 runs | One timeout, and no lost lease. Memory servers do not count their own pause. |
| Another test's worker reaches a reused port | A pool at the address of an evicted, a dead and a not yet evicted member of a running one | No failed write |
| Starvation of single threads by other processes | 600 runs of the test, 24 at a time on two cores of a busy host | No failure |

What remains is a stall of single threads for more than a second, as when a hypervisor deschedules one core. The lease must end then, and the reply `UNKNOWN` is right.
