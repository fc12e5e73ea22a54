# After a pause, an expired write destroyed later acknowledged writes

**Found by** a model-run attempt to break the fix for [abandoned range deletes](bug-abandoned-range-delete-after-deadline.md).

**How it showed.** A client pipelined 1,500 `SET`s or deletes and closed its connection. The links of `serve` stalled, and it was paused inside a `recvfrom`. It then overwrote 72 to 370 keys that
were written 1.3 timeouts after the close, in 24 of 24 trials. With only `SIGSTOP` it showed in 1 of 90.

**Cause.** The driver read the clock before it received the replies. So the engine used locks that were granted after the pause, and checked the deadlines of their writes with a time from before it.

**Fix.** The driver reads the clock again before any task sees a reply. A write that passes its check therefore had its lock before its deadline. The script then lost nothing in 12 trials.

**Cost.** One more reading of the clock per turn.

**Test.** `tasks_see_a_pause_during_the_receipt_of_their_replies`.
