# The reply to a transaction of reads blocked every command of its thread

**Found by** an independent, model-run test of RESP clients.

**Effect.** Four `read-only` connections repeated a transaction of 1,000 `GET`s of 65 KB, and read 2 MiB/s. All commands of other users failed for about 10 of 15 s, and `serve` grew by 340 to 380 MiB, where its bound is 256.

**Cause.** A batch started if its connection had one free byte, as a lookup does. But its results can be neither discarded nor shortened, so three unread replies left no free memory, and then no connection is admitted. The reply was also encoded into one buffer and copied to the socket's, beside its results.

**Fix.** A batch starts only if the largest values that it can return fit into its grant. Otherwise it waits for the exemption from the budget, as a large `MGET` does, and fails at its timeout. Its reply is encoded in chunks, and each value is freed once it is encoded. A client that has the exemption and reads nothing for 2 s is closed if another one waits for it. A page of `SCAN` had the same mistake with up to 1 MiB, and now gets shorter as a page of `RANGE` does.

The default pipeline of redis-py is a transaction, and usually has small values. Two rules keep it from depending on the exemption, which one slow reader can hold:

- A batch that only reads reserves each value once instead of twice, so 1,024 keys fit into the shared 120 MiB.
- When the shared memory has gone, a batch may borrow up to 10 MiB of the reserve, as long as half of the reserve remains.

With only that fix, the same load still added 263 MiB, because the worker copied every value into the outcome of the batch. It now moves them, and two runs added 202 and 205 MiB. No command of another user failed, and the slowest took 0.56 s. A later report of 261 MiB came from a build without that move. With it, 14 further runs added 122 to 216 MiB, and with it reverted two added 251 and 269.

To discard a large result and run the batch again would not work for a batch with writes. It would also come too late, since the worker holds the values of all running batches before the server sees their size. So a limit has to be in the worker.

**Cost.** While slow readers hold the shared memory and the exemption, a transaction with writes that returns more than 160 values fails at its timeout, also if its values are small.

**Transactions of small values.** That cost first applied to transactions of reads too, and a later independent, model-run test showed that three slow readers suffice. Such a transaction now starts with the room that it has, as a limit that the worker checks before it reads a large value. Only if its values exceed that does it wait for the exemption and run again. Beside three slow readers, 8 of 13 transactions of 200 or 500 small values failed before, and none of 274 after. A transaction that must run again costs one more round of lookups, and its timeout counts from the end of the first. `a_transaction_of_reads_waits_for_memory_only_if_its_values_need_it` and `a_transaction_whose_values_exceed_the_free_memory_fails_at_its_timeout` test both paths.

**Tests.** `slow_readers_of_large_transactions_block_no_other_connection`, `a_transaction_holds_each_of_its_values_once`, `a_transaction_that_waits_for_memory_runs_once_a_stalled_reader_is_closed` and `a_page_of_scan_gets_shorter_if_its_keys_exceed_the_memory_budget`.
