# Open: some series of pauses keep locks for over 2 s

**Found by** a model-run test of the fix for [slow holders](bug-slow-holders.md). With pauses of 0.9 s, inserts waited up to 1.9 s, and one of 36 rounds on a busy machine took 2.01 s.

**Cause.** The holder ended its session after the second pause, so two pauses of 0.99 s left no time for the takeover.

## Fixed: long pauses

After the first pause the holder cannot know whether a second one follows, and during that one it cannot act. So it leaves the decision to the memory servers, which
count only their own running time (`delegation/pauses.rs`). Once pauses have kept a leaf locked for 0.6 s, its first frames shorten its lease to 0.4 s with the new call `LimitTimeout`.
After 1.1 s and a further pause, it asks them to [end the lease unless they were paused too](bug-session-loop-after-pauses.md). It restores the timeout after 16 replies of its home and a sample without a pause.
A first sender shortens the lease as soon as its request is read. At first only the next sample did, which cost one more pause.

Over 18 patterns in the simulator, the longest insert takes 1.1 to 1.7 s. With pauses of 0.9 s on real processes it took 1.4 s.

**Cost.** One control call in the wire format, and none of it on the path of a request. After a pause of 0.6 s or more, a second one of 0.4 s ends the lease of a holder.

## What failed

| Rule | Why |
| --- | --- |
| In bf83ad5, a holder ended its session once pauses had kept a leaf locked for 0.7 s. | One pause of 0.75 s of the whole machine ended healthy sessions: 140 to 179 writes per run had an unknown outcome. |
| In 1a2ce14, it did so after 1.1 s and several pauses. | A model-run test ended healthy sessions in 3 of 8 trials, with four pauses of the whole machine. |
| Any sample without a pause restored the lease. | Timers miss pauses of 60 ms. Six of 100 random patterns exceeded 2 s. |
| A memory server adds up the gaps between frames (not built). | It knows nothing of locks, so a `Worker` that is polled rarely would lose every lease. |
| A waiter revokes a holder that does not answer (not built). | An overloaded holder looks the same. |

## Still open

- **A first sender** that arrives during a pause is seen only two round trips later. If the holder runs for less, that takes two more pauses: 3.3 s in the simulator, and up to 3.2 s on a busy machine with 1 ms between pauses of 0.9 s.
  A short lease without a sender would cost a lone worker its lease in [long polls](bug-packing-outlasts-lease.md), and a `Worker` that is polled rarely in every write.
- **Several threads** of one paused process take turns on a leaf. Each measures only its own locks, and pauses below 250 ms make none of them late. With four threads and pauses of 200 ms, a simulated insert waits for 8.5 s,
  and with two and 400 ms for 2.2 s. A lower threshold would end sessions under an ordinary CPU quota. A model-run test once measured 2.5 s with long pauses, which 22 further rounds did not repeat.
- **Shorter pauses of all memory servers** within each pause of the holder make them ignore its request. A model-run test measured 2.2 to 8.4 s, against 1 s while holders ended their sessions themselves.
  A stricter comparison would take two shared pauses that a starved worker sees as one for its own, and give healthy writes an unknown outcome again.
- **A sender that was paused just before, or is distant,** looks starved to the holder, which then keeps its lease as in an overload. A model-run test measured 2.1 to 5 s, against 1.2 to 1.6 s before 8d0e0ec.
  That rule stays, since an overload ended healthy sessions without it. Not tried: senders report their lateness apart from their round trip, and refresh it while they wait.

## Tests

`late_holders.rs` has the 18 patterns, random ones that begin with a long pause, a first sender, and one and several pauses of the whole machine. Its expected failures are
`a_holder_that_runs_for_less_than_a_round_trip_frees_its_locks_for_a_first_sender_within_2_s`,
`a_paused_holder_frees_its_locks_within_2_s_for_a_sender_that_was_paused_before`,
`a_paused_holder_frees_its_locks_within_2_s_while_all_memory_servers_have_shorter_pauses` and `four_workers_with_short_pauses_delay_no_insert_of_another_for_2_s`.
