# Open: a slow majority below 250 ms keeps its hot leaves

**Found by** a model-run test of [slow holders](bug-slow-holders.md). With 100 or 200 ms of delay on a server with several threads, a healthy one lost 93 to 98% of its inserts.

**Cause.** One faster worker suffices to make a holder late only above 250 ms. Below that, it compares its median link with the median of its senders, which are its own threads.

**No fix was tried.** A lower threshold is within the delays of a busy machine, where one idle sender would then take the leaves of all loaded holders. A fix must tell the delay of a link from that of a load.

**Test.** `a_majority_of_the_workers_with_100_ms_of_delay_gives_up_its_leaves` is the expected failure.
