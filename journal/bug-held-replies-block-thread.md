# Held replies of a few connections blocked a whole thread

**Found by** a model's reading of the RESP server, and shown on its process.

**Symptom.** While four clients slowly read replies of 64 MB to `MGET`, a `GET` on another connection took 0.8 s, and with slower readers it got `TRYAGAIN`. So it did while ten connections
had large results behind a `DELRANGE`. Of 16 such `MGET`s, 12 had no reply after three timeouts.

| Cause | Fix |
| --- | --- |
| Each connection could take an equal share of the whole reserve. The shares of connections that arrive one by one add up to more. | A share is a part of what the others have left. |
| A result beyond its reservation could take the reserve. | It takes only shared memory. |
| Every incomplete reply to `MGET` grew beyond its share, and the largest then beyond the budget, which stayed exhausted until it was read. | One connection at a time may exceed its share, and its reply is outside of the budget. The bound has room for one such reply. |
| A lookup whose result was discarded for lack of memory had no timeout, and each byte that became free restarted that of an `MGET`. Both kept their memory. | They fail at their timeout, and a failed `MGET` frees its values at once. |

The first version failed up to 65% of 600 concurrent `MGET`s of 4 MiB, and never closed a client that left its exempt reply unread. The wait now
counts as a wait for memory, which closes stalled clients. Restarting it with each new holder made [replies late](bug-large-mget-exceeds-timeout.md).

**Cost.** While memory is scarce, large replies to `MGET` are built one at a time, and each waiting one takes a turn per poll. A turn has a few more comparisons.

**Tests.** `tests/server/memory.rs` of the RESP server.
