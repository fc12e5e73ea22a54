# Open: commands of a half-closed client time out while it reads replies

**Found by.** A model-run test of the RESP server.

**How it showed.** A client sent 12,000 GETs of 4 KiB and 10 SETs, closed its sending side, and read at 1 MiB/s. 3,307
commands got `TRYAGAIN` on an idle pool. It is a regression: none failed on b4c00d9, and none without the half-close.

**Cause.** `update_probe` needs an ACK beyond `sent_count`, which includes the whole send buffer of the kernel (4 MiB), and
then advances only to the time of the previous probe.

**Fix.** None yet.

**Test.** None. A port of the reproduction did not reach the failure within 25 s.
