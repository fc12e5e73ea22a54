# A prompt half-close cancels commands if the server is delayed by 30 ms

**Found by.** A model-run test of the RESP server.

**How it showed.** A client closed its sending side directly after a SET, and read earlier replies 50 ms later, during a 100
ms pause of `serve`. The SET was cancelled in 10 of 10 rounds. Such a cancellation also occurred without a pause on loaded
cores. It is a regression: b4c00d9 cancelled none.

**Cause.** `read_activity` takes `tcpi_last_ack_recv` for the time of the FIN, but every later ACK or window update changes
it, so the close appears late and counts as an abandonment.

**Fix.** The kernel keeps no time of the FIN, so the server uses a lower bound: the start of the last poll that did not report it. The time of the last segment
counts only if no reply was ever sent.

**Cost.** A thread with running operations sleeps for at most 5 ms, to keep that bound close. A client that gives up during a delay of the server below 0.5 s
can pass for a half-closed one. Its writes then end with their timeout, which is what the order of writes promises.

**Test.** `a_prompt_half_close_during_a_short_pause_cancels_nothing`.
