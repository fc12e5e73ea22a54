# Commands of a half-closed client time out while it reads replies

**Found by.** A model-run test of the RESP server.

**How it showed.** A client sent 12,000 GETs of 4 KiB and 10 SETs, closed its sending side, and read at 1 MiB/s. 3,307
commands got `TRYAGAIN` on an idle pool. It is a regression: none failed on b4c00d9, and none without the half-close.

**Cause.** `update_probe` needs an ACK beyond `sent_count`, which includes the whole send buffer of the kernel (4 MiB), and
then advances only to the time of the previous probe.

**Fix.** Any new ACK is [proof that the client is connected](bug-closed-connection-multi-key-delete.md), and so is its full receive buffer. Only writes need that proof.

**Cost.** The reads of a closed connection that passes for a half-closed one run until the first reply causes a reset.

**Test.** `the_commands_of_a_half_closed_client_run_for_as_long_as_it_reads`.
