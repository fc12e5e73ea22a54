# `recover --accept-loss` accepted a second loss that was never listed

**Found by** a model-run test of repeated recoveries.

**Symptom.** `recover` listed ranges, two more members restarted empty, and `recover --accept-loss` succeeded. 2,936 to 6,272 of 60,000 keys
outside the list then read as absent.

**Cause.** The [earlier guard](bug-accept-loss-on-live-pool.md) worked only through `RecoveryRisk`, and members that have restarted empty are no risk.

**Fix.** A recovery that owns a pool with a loss record, and must rebuild its tree, accepts nothing without `--force`. It lists the ranges as a plain
one does, sets `RecoveryReport::is_acceptance_deferred`, and exits with status 1.

**Rejected.** Comparing the new ranges with the record is not enough: a recovery that is interrupted after it has replaced the record has printed nothing.

**Cost.** An acceptance that was interrupted while the pool had a record takes two more runs, or `--force`.

**Test.** `scenarios/salvage/loss_records.rs`: `accepting_a_listed_loss_does_not_accept_a_later_one`.
