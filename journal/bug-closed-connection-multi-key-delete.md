# Open: a multi-key DEL of a closed connection deletes a later acknowledged write

**Found by.** A model-run test of the RESP server.

**How it showed.** With `memory --latency 15ms`, a client sent a pipeline of DELs of 250,000 keys each, timed out and
closed. A SET that began 2.2 s after the close was deleted 6.1 s after the close, in 2 of 2 runs. This is data loss. b4c00d9
has it too.

**Cause.** The FIN waits in the kernel of the client behind the later DELs. A multi-key command sends no reply before its
last key, so no RST comes, and each completion restarts the timeout without proof that the client is connected. Only range
deletes read ahead to the end of the stream.

**Fix.** None yet.

**Test.** None. The reproduction depends on the duration of the DEL, and did not show the bug at latencies of 5 ms and 5 us.
