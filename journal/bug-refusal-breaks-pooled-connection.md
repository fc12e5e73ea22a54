# A refused `WATCH` or `EXEC` breaks a pooled connection

**Found by** independent, model-run tests of dependencies and of reported faults.

**Symptom.** After a refused `WATCH`, the next pipeline of another caller of redis-py failed with `EXECABORT`. After `EXEC` with an argument, the connection stayed in its transaction.

**Cause.** A refused `WATCH` fails the next `EXEC`, since a client may ignore the refusal and run its transaction unguarded. redis-py raises it instead, and returns the connection to its pool without `UNWATCH`. A refused `EXEC` counted as any other refused command.

**Fix.** `WATCH` leaves no state for the libraries that always raise its error. Clearing that state for all, or closing the connection, would let phpredis run an unguarded transaction. A refused `EXEC` ends the transaction, as in Valkey.

**Tests.** `a_refused_watch_of_a_library_that_raises_its_error_fails_no_later_transaction` and `an_exec_with_an_argument_ends_its_transaction`.
