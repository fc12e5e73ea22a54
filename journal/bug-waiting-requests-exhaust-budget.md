# Requests with many keys exhausted the memory budget while they waited

**Found by** an independent, model-run test of RESP clients.

**Effect.** 20 connections with `EXISTS` requests of 4 MiB made some small commands of other users fail.

**Cause.** Such a request takes 14 to 26 MiB with the index of its arguments, and then waits for the large reads before it. Two paths let it grow beyond its grant:

- The exemption from the budget ended when the request was complete. Each connection got it in turn, and added its request to the budget.
- A connection could always fill its input buffer, although the index of short arguments grows faster than the input. That of an inline command appeared all at once, at the end of its line.

**Fix.** A request keeps the exemption until its last key has started. An incomplete inline command counts the index that it will need, and a request with a large index receives nothing beyond its grant.

The first guess was that only inline commands were affected. The fix for those alone still failed commands in three of three runs, and requests as arrays failed them too. With both fixes, no command failed in three runs with 20 connections, and the slowest took 0.75 s.

**Tests.** `requests_with_many_keys_that_wait_for_each_other_block_no_other_connection` and `an_incomplete_inline_command_counts_the_memory_that_its_words_will_take`.

## The last growth of an input buffer

The two tests of slow senders in `memory.rs` failed in 1 of 96 runs on a busy host, because a `SET` timed out. In at least 50 of 512 further runs, it took almost the whole timeout of 5 s. Their budget is 10 MiB, and two amounts could exceed its reserve of 2.5 MiB. One free byte allowed an input buffer to double, and the exemption covered only the length of a request, which is a third of its buffers. The next growth must now fit into the grant, and the exemption covers all memory of a connection with a large request. No command took 1.5 s in 512 runs after that. Those two tests show the bug only by chance. `an_input_buffer_grows_only_within_its_grant` and `the_exemption_covers_the_buffers_of_a_large_request` each fail without one half of the fix.

## Open: medium commands beside many large ones

The same test found that 300 slow readers of a 62 MiB `MGET` fail the 1 MiB `MGET`s and 500 KB `MSET`s of others. So did 100 connections with the requests above, and 40 slow readers of large transactions. Small commands succeeded in those runs.

Once the shared memory has gone, each connection has an equal share of the reserve of 40 MiB, and one has the exemption. With 300 connections, an equal share of even the whole budget is 550 KB. So no rule that treats all connections alike can admit these commands. A reserve for medium commands would be filled by slow readers of medium replies. The fix is a share for each user, which was not built, and which would not help clients that share one user.

**Test.** `many_connections_with_unread_replies_leave_memory_for_a_medium_reply` is expected to fail.
