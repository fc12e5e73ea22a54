//! Atomic batches, as a layer of single-key writes, which are its *steps*.
//!
//! The *anchor* of a batch is its lowest key. Its [envelope](crate::format::envelope) alone decides the batch.
//!
//! 1. The owner wraps the value of the anchor in a pending envelope.
//! 2. It wraps the values of the other keys in intents, in ascending stages. An envelope blocks all other writes to its key.
//! 3. It evaluates the batch on the wrapped values, and corrects the intents whose effect it had mispredicted.
//! 4. It replaces the pending envelope with a commit record. That is the commit, and is acknowledged.
//! 5. It *settles* the batch: it replaces the intents with their values, and then the commit record.
//!
//! Any worker can abort a batch by unwrapping its pending envelope, and settle one that is decided. Each of those
//! steps is conditional on the id of the batch, which no other attempt has. So an intent whose anchor lacks that id is
//! aborted for good, and no answer depends on a lease or a clock (journal/atomic-batches.md). An attempt can store
//! several intents on one key, so a step that restores a previous value also requires that value.
//!
//! A *direct* attempt locks the leaves of a small batch instead of step 1, and needs no correction. Its intent is
//! aborted only by a worker that has had the lock of its anchor since.
//!
//! Nobody can write or lock an anchor in a shard without a backup. Both kinds of attempt are then aborted if neither
//! replica can have their record, since their steps end with the epoch.
//!
//! | Module | Job |
//! | --- | --- |
//! | `owner`, `group` | Admission, and the batches that share an attempt |
//! | `steps` | Steps 1 to 5 |
//! | `direct`, `patches` | The same under the locks of all leaves |
//! | `read_only` | The batches without a write, which need none of those steps |
//! | `evaluation` | The results and the new values of a batch |
//! | `record` | The results that an idempotency key stores |
//! | `blocked` | The writes that an envelope blocks, and when they abort its batch |
//! | `cleanup` | Removing the envelopes of an attempt that has failed |
//! | `settlement` | Finishing the batch of any envelope |

mod blocked;
mod cleanup;
mod direct;
mod evaluation;
mod group;

#[cfg(test)]
mod model;
mod owner;
mod patches;
mod read_only;
mod record;
mod settlement;
mod steps;

pub(crate) use self::owner::BatchOwner;
pub(crate) use self::read_only::BatchReader;
