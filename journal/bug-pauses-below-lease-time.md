# Bug: some series of pauses kept locks for over 2 s

**Found by** model-run tests of the fix for [slow holders](bug-slow-holders.md), and of each later rule.

**Cause.** A holder that runs briefly between pauses below 1 s renews its lease, but needs many pauses to finish its commits. It cannot know whether another pause follows or whether anybody else ran,
and during a pause it cannot act.

## Fix: the waiter decides

After a timer that is 50 ms late, a worker writes a *pause report* to its scratch slot every 20 ms, until it has run for 0.2 s without a pause. The report counts those steps, and has the age of the oldest lock that it should have released.
A worker that waits for it reads the report every 50 ms, and counts only those of its own steps that were punctual. It revokes the lease if the holder took fewer than 6 steps during 8 of them, and the lock or an unanswered operation is 1.1 s old.
The age of a write includes its waits for earlier holders, since the threads of a paused process take turns on a leaf.
A distant waiter needs longer for the takeover, so it allows as little as 0.7 s (`delegation/revocation.rs`).

A pause of the whole machine, of the holder's home or of the waiter stops the waiter's count, and so does an overload. A holder that waits for a shard copy writes no report.

| Longest insert of the healthy server, on real processes | While the holder decided | Now |
| --- | --- | --- |
| All memory servers have shorter pauses. | 2.2 to 8.4 s | 1.1 to 1.3 s |
| The sender was paused just before. | 2.1 to 5.0 s | 1.1 to 1.9 s |
| The sender has 50 ms of delay, so its [takeover](bug-lock-bound-after-one-cut.md) can take over 1 s. | 2.4 to 4.6 s | 1.4 to 2.3 s |

**Cost.** One word per 20 ms after a pause, and one read per 100 ms for each holder that a worker waits for. A worker that is starved much more than a waiter loses its lease, and its writes in flight have an unknown outcome.
The memory server has two control calls fewer.

## What failed

| Rule | Why |
| --- | --- |
| In bf83ad5, a holder ended its session once pauses had kept a leaf locked for 0.7 s. | One pause of 0.75 s of the whole machine ended healthy sessions: 140 to 179 writes per run had an unknown outcome. |
| In 1a2ce14, it shortened its lease after 0.6 s, and ended its session after 1.1 s. | Four pauses of the whole machine ended healthy sessions in 3 of 8 trials. It saw a first sender two round trips late, which took 3.3 s. |
| In b51cbec, it asked the memory servers to end its lease unless they had been paused too. | Shorter pauses of all of them made them ignore that. An [overload](bug-starved-holders-lose-leases.md) did not. |
| In 8d0e0ec, it also needed a sender that was eight times faster. | The delay of a sender travels only with its requests, and includes its distance. |
| A memory server adds up the gaps between frames (not built). | It knows nothing of locks, so a `Worker` that is polled rarely would lose every lease. |
| The waiter counted each step whose timer was less than 50 ms late. | An overload ended sessions in 6 of 7 runs, and so did simulated pauses that holders shared with the memory servers. |

## Several threads

**Several threads** of one paused process could still delay a write for over 2 s. With four threads and pauses of 100 to 400 ms, that happened in 2 of 50 simulations, for up to 4.1 s. It was 8 of 25 before the age of a write counted.
In the worst one, threads locked the tails again in their next sessions, before they [lagged](bug-slow-majority-below-threshold.md). The age of a write that waits for a lock, and is not delegated, did not count.
A rule that kept a worker slow until it could know whether it lags gave 15 of 50 alone and 1 of 50 with the age, so we left it out.

Later changes tipped the test of four workers over the bound. Its log showed the fourth one locking the leaves just after the other three had been revoked, so the waiter gave it another 1.1 s.
A holder that has hardly run for 1.1 s now loses its lease as soon as *any* write of a waiter is that old. On 17 lengths of the pause, the longest insert fell from 2.2 to 1.5 s.
Skipping the comparison of steps for a holder with a long series of pauses gave 2.0 s alone, and nothing in addition.

## Tests

`late_holders.rs` has 18 patterns, random ones, each row of the first table, a first sender, a CPU quota and shared pauses.

The bound is still missed after the later change that keeps the lock of a tail for longer: 3 of 30 pause lengths from 100 to 245 ms exceed 2 s, with 2.28 s at 200 ms. Without that change 2 of them do, so known issue B1 stays. With overlaps only for commits of 16 operations, all 150 lengths from 100 to 249 ms passed. We do not know why, so the issue stays listed without a reproducer.

The pool of that test was full from about 1.2 s into the pauses, which nobody had noticed: thousands of its inserts were refused. After an unrelated change one pause length took 2.26 s, and a trace showed that the locks were free after 1.26 s. The insert then waited, as designed, for other workers to return their unused nodes, and did not wait for a lock.
The test now has a pool of four times the size, and requires that no insert finds it full. With that pool, 149 of the 150 lengths stay below 1.8 s, and one takes 4.7 s. Its locks were free after 1.25 s too, but one insert of the new holder then starved while that holder served the paused senders. We did not trace why. Which length fails changes with the code, so the expected failure searches all 150.

Since the fixes of [starved writes](bug-write-above-steady-run.md) and of the [largest range](largest-range.md), no insert takes more than 1.3 s at any of the 150 lengths. We did not separate those changes. The test runs all lengths again, and is no longer an expected failure.
