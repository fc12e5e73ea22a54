# A delegated write of a closed connection outlived its deadline

**Found by** a model-run attempt to break the fix for [replies that were used with an earlier time](bug-reply-used-with-earlier-time.md).

**How it showed.** A client sent a long `DEL` and closed its connection. Its server delegated the deletes, and its requests stalled for 0.37 s. They then removed keys that were written
1.201 timeouts after the close, in 11 of 54 trials. The promise is 1.2 timeouts. At 1.24 none of 40 trials lost a key.

**Cause.** The engine looked for expired requests 32 times per timeout. Until then it still echoed the tick of the holder, which released the write.

**Fix.** The table of pending requests keeps a lower bound on the deadlines of the writes in flight. Each poll compares it with the clock before it uses a reply, and first fails and withdraws the expired writes.
A tick that follows a later write arrives after the deadline, so its echo follows the withdrawal. The script then lost nothing in 40 trials.

No other path depends on the periodic check. A write that is not in flight compares its own timeout before it is sent or applied, and the RESP server [cancels a range delete](bug-abandoned-range-delete-after-deadline.md) at its deadline.

**Cost.** One comparison per write and per poll. While writes in flight expire, each poll can search all pending requests.

**Tests.** `a_delegated_write_ends_at_its_deadline` and `a_delegated_write_does_not_overwrite_one_that_begins_at_its_deadline`.
