# Four faults of the parcel examples

**Found by.** Independent, model-run tests of the manual and of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A correction whose sides shared a key billed 550 instead of 300. | One side replaced or blocked the other. | The line is refused. |
| `expire` in Python failed in a full pool. | It deleted in a transaction, which needs space. | Plain deletes, with the keys by parcel first |
| `consume` crashed on a key `once:...`. | The outbox was every key with an `o`. | Its prefix includes the zero byte of the time. |
| 10,000 events were counted 10,192 times. | `expire` deleted idempotency keys while a consumer had their page. | It deletes only those that had left the outbox an hour earlier. |

A consumer that is paused for more than that hour can still count twice. RESP has no condition on another key, which would make the idempotency key unnecessary.

**Test.** `tests/clients/test_parcels.py`. The full pool has no test.
