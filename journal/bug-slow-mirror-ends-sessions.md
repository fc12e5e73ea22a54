# A target that became slow during a move ended the sessions of its copiers

**Found by** `no_write_fails_during_a_move_over_a_very_slow_link`, when another change shifted its random choices. With other seeds it failed in 4 of 8 runs of the older code too.

**How it showed.** The link of a new server fell to 3 MB/s after the first mirror, and a write failed with an unknown outcome.

**Cause.** Up to eight workers copy to one target. Each frame had 256 KiB, so one frame of each took longer than the silence timeout, and the copiers took the target for silent.

**Fix.** A whole mirror is copied in frames of 64 KiB, with as many bytes in flight as before. All 8 seeds then passed. A catch-up, which has few nodes, keeps its frames.

**Cost.** Four times as many frames for those copies. A link below about 1 MB/s can still end a session.
