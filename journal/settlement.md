# One recoverer settles an ended lease

## Problem

During a load on 200 machines, 43 loaders were a minute late, and 42 of them had lost their sessions. The simulator reproduced that. A loader has hundreds of
unposted leaves, and at a round trip of 10 ms it takes seconds to post them. Every 500 ms the turn of one more worker came, and it began the same
work. They all locked the same leaves in the same order as the loader did, so each made the recovery longer, and that let more of them join.

## Options

| Option | Result |
| --- | --- |
| Turns that grow exponentially | Not built. A turn is fixed when the lease ends, so a few failed workers ahead in the order would delay the recovery for minutes. |
| Wait while the number of claims falls | Not built. Each waiter would read all tables of the lease, and a slow recoverer would still look stalled. |
| The recoverer names itself in the flag of the stage, by `CAS`, and the others wait while its lease is live | Chosen. It needs no timeout and no new word. Version 0.4.0 takes the value for a flag that is not set. |

It only avoids work. Two recoverers remain safe, and occur if their listings differ. The rollback of locks, which has the 2 s bound, is unchanged.

## Measurements

In the simulator, 40 workers load 4 ranges each at a round trip of 10 ms, and some lose their sessions after 3 s. Each cell has three seeds. Runs without
a time were stopped unfinished, after 21 to 58 simulated seconds.

| Sessions lost | Measure | Before | After |
| --- | --- | --- | --- |
| 10 | All loads end, s | 25, 64, none | 15, 30, 32 |
| | Retried lock attempts, thousands | 278, 2,693, 3,182 | 9, 10, 11 |
| 40 | All loads end, s | None | 47, 33, 51 |
| | Retried lock attempts, thousands | 2,661, 2,470, 1,528 | 8, 9, 9 |

With real processes, 100 loaders stored 200 million entries at an injected latency of 10 ms, which takes 24 s without a fault. These are single runs.

| Loaders paused for 1.3 s | Before | After |
| --- | --- | --- |
| 20, after 7 s | 68 s | 26 and 24 s |
| 40, after 4 s | 6 unfinished after 58 s | 1 unfinished after 58 s |

After the loss of a memory server at 3 billion entries, on the same machines and in one run each, a generator repaired 27 nodes instead of 434 and retried 5,500 locks
instead of 39,000. The old figures are of the 67 generators that finished. **That did not end the [backlog](large-clusters.md#version-041).**

`repairs.rs` has a test for the contention, and one for the crash of the recoverer.

## Open

One recoverer still needs about 1.5 round trips per unposted node, since it follows the left links under locks. A writer to those keys waits as long.
Both now pass [consecutive nodes](bug-unposted-chains.md) 16 at a time.
