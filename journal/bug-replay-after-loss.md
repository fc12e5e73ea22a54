# The recommended ingestion could not be replayed after a loss

**Found by.** An independent, model-run test of the manual.

**How it showed.** After the replay, up to a tenth of the events were absent, without an error.

**Cause.** One key of an event had survived, so its `MSETNX` stored nothing.

**Fix.** The runbook replays every change, and each key by itself. After a failed condition, both examples read the keys and insert the absent ones. No replay can correct a counter or tell whether a lost outbox entry was handled, so the examples went on with counts that were too low. Their `requeue` now resets the counters and puts every stored event into the outbox.
Enqueueing only the replayed events would count twice those whose idempotency key is lost, and would not repair a counter from the dump. The new counts lack the events that have expired.
`expire` in Python now deletes the keys by parcel by their own time, since a dump can bring one back without its event.

**Cost.** One more read for a repeated line.

**Test.** `test_a_replay_restores_the_keys_that_a_loss_has_taken` and `test_every_event_counts_once_after_a_loss_of_outbox_entries_or_counters`
