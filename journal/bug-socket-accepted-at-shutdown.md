# A socket that was accepted at shutdown could miss its close

**Found by** a model's reading of the RESP server. It was never seen on a process.

**Cause.** The event loop took its new sockets and then asked whether its inbox was closed. A socket that arrived between the two calls was served as if no shutdown had begun.

**Fix.** The first fix swapped the calls. Its test, `a_connection_that_is_accepted_during_the_stop_runs_no_later_command`, also passed with the old order, because the interval is a few instructions. Now an inbox counts as
closed only once it is empty, so either order is right. That costs two atomic operations per connection.

**Test.** `an_inbox_is_not_closed_while_it_has_a_socket_that_arrived_after_the_last_pop`.
