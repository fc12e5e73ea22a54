# A process on a slow link stopped all writes during a move

**Found by.** A model-run test with links of limited bandwidth.

**How it showed.** With `add` or one idle compute server at 20 Mbit/s, no write succeeded on any compute server for 5 to 6 s at a time, and 50 timed out in 100 s.

**Cause.** A batch of moves stops all writes until its dirty groups are copied again. Any lease may take the copy lock of a move, and kept it for as long as it lived.

| Option | Result |
| --- | --- |
| Other workers help with the groups of a locked move | Not built. The slow copier still holds four groups, or 3 s at 20 Mbit/s. |
| A slow process takes no move | Not built. It learns its speed only by copying, and some process must copy if all are slow. |
| A faster lease revokes the copier | Chosen |

**Fix.** During a batch, the leases take turns to watch the moves. After 200 ms without the end of one, the watcher times [a read and a write](bug-moves-to-slow-server.md) of its own, and revokes the copier if it
would have been twice as fast. The usual takeover follows. No write runs in that epoch, and its end ends every lease anyway.

**Cost.** A few small reads per 50 ms of a batch. The revoked process joins once more. In the simulator the stall fell from 2.0 s to 0.26 to 0.40 s.

**Test.** `writes_do_not_wait_for_a_slow_mover`
