# New encodings broke a pool of two releases

An independent, model-run test of the operator's tools found it. Two compute servers of commit `55b4b4f5` and two of this release inserted into one leaf, as in a rolling upgrade, and without any fault. Acknowledged keys were absent, `SET NX` refused new keys, and thousands of writes were `UNKNOWN`. A dump timed out if the memory servers had the other release.

Speed work had changed encodings, and had kept wire version 4 and format level 4, so neither side refused the other.

| Change | What the old release did | Now |
| --- | --- | --- |
| Short puts in mailboxes | It read them as range queries, and then gave answers to the wrong requests. | They need level 5. |
| Three more figures in the status of a sender | It read them as further messages. | A flag announces them, and they need level 5. So does the relief of overloaded holders, which uses them. |
| Direct batches | By the code, it would abort such an intent without the lock of its anchor. No test tore a batch. | They need level 5. |
| A priority in `StartSnapshot` | It closed the connection. | The call has its old bytes, and a new call needs level 5. |
| A priority in `Request::CreateSnapshot` | Programs no longer compiled. | The request has its old form, beside a new one. |

A new wire version would have been one line, but would have needed a stop of the whole pool, which the manual rules out. A negotiation in each mailbox would not have covered the batches.

A pool of level 4 lacks these gains until `farleaf upgrade` has run. A pool of level 3 goes through both levels in one `upgrade`.

No test had run two real releases together: the simulator runs one code at two levels. `tests/migration/test_rolling.py` now builds the previous release, and all five of its tests failed before the fix. `control_messages_have_fixed_encodings` now covers the calls for snapshots.
