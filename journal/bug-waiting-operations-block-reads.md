# Waiting operations of a few connections blocked a whole thread

**Found by** model-run tests of the RESP server and of recorded histories.

**Symptom.** While 16,384 writes waited for a paused holder, a `GET` of a distant key took 0.9 s. Two connections with 512 lookups behind a
`DELRANGE` made all other clients get `TRYAGAIN` until it ended.

**Cause.** One count and one share of the memory budget limited reads, writes and operations that had not even started.

**Fix.** Writes have a limit and a queue of their own, as in the worker. Only running operations count toward the limits. Waiting ones, and results
behind an unfinished reply, are charged like buffers, of which each connection keeps an equal share. That alone was not enough: the shares of
connections that arrive one after another add up to more than the budget. So a waiting lookup no longer reserves 128 KiB. It does so when it joins a combined write, from
half of the free shared memory, and otherwise runs alone.

**Cost.** A thread can run twice as many operations, within its memory budget. Replies that are complete behind a long `DELRANGE` [still filled it](bug-held-replies-block-thread.md).

**Tests.** `waiting_writes_block_no_read_and_refuse_no_client_that_has_closed_its_sending_side` and
`commands_that_wait_for_a_range_delete_neither_time_out_nor_block_other_connections`.
