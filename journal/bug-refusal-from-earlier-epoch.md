# A refusal from an earlier epoch

A scan that began after `restore` had returned failed with `NotApplied(Restoring)`, once, in a test on a busy host.

A session learns of a restore, and of lost ranges, when it joins. It refused requests from that knowledge alone, without a round trip. A worker that had not yet noticed
the next epoch therefore refused a request that began after the restore had ended. `DataLost` had the same fault after a loss was accepted.

A refusal is now confirmed like any other answer, by an empty read of the root and its witness. If the epoch has ended, so does the session, and the request runs in the next one.
A refusal thus costs one round trip.

Having `restore` wait for the other workers would not remove the cause, since a worker that is cut off can outlast any wait.

The scenario `a_worker_that_has_missed_the_end_of_a_restore_refuses_no_later_request` holds back the replies to a worker while the restore ends. It failed before the change.
