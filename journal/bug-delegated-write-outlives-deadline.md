# Open: a delegated write of a closed connection outlives its deadline

**Found by** a model-run attempt to break the fix for [replies that were used with an earlier time](bug-reply-used-with-earlier-time.md).

**How it shows.** A client sent a long `DEL` and closed its connection. Its server delegated the deletes, and its requests stalled for 0.37 s. They then removed keys that were written
1.201 timeouts after the close, in 11 of 54 trials. The promise is 1.2 timeouts. At 1.24 none of 40 trials lost a key.

**Cause,** from the code. The engine looks for expired requests 32 times per timeout. Until then it still echoes the tick of the holder, which releases the write.

No fix was tried yet. The deadline has to be checked before each echo.

**Test.** `a_delegated_write_ends_at_its_deadline` is expected to fail. It shows the late expiry, and not the loss.
