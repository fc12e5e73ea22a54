# Open: a prompt half-close cancels commands if the server is delayed by 30 ms

**Found by.** A model-run test of the RESP server.

**How it showed.** A client closed its sending side directly after a SET, and read earlier replies 50 ms later, during a 100
ms pause of `serve`. The SET was cancelled in 10 of 10 rounds. Such a cancellation also occurred without a pause on loaded
cores. It is a regression: b4c00d9 cancelled none.

**Cause.** `read_activity` takes `tcpi_last_ack_recv` for the time of the FIN, but every later ACK or window update changes
it, so the close appears late and counts as an abandonment.

**Fix.** None yet.

**Test.** `a_prompt_half_close_during_a_short_pause_cancels_nothing`, an expected failure.
