//! The path of a single-key write.
//!
//! 1. The [`Writer`] routes it to a leaf that this worker holds, to the holder of the leaf, or to a
//!    leaf that it must lock. A holder routes the requests in its mailbox in the same way.
//! 2. The `Combiner` queues it for that leaf, and starts one commit for the whole queue.
//! 3. The `BatchCommitter` evaluates that batch, commits its changes and answers.
//!
//! A small write to a leaf that nobody is known to hold goes to the `BlockWriter` first, which commits it
//! alone if the leaf is free and needs no new layout.
//!
//! | Module | Job |
//! | --- | --- |
//! | `router`, `rerouting` | The first route of an operation, and the later ones |
//! | `serving`, `holder_reads` | The requests of other workers, and the reads that need a lock |
//! | `queues`, `sorting`, `combiner` | The operations that wait for each leaf, their order, and the start of their commits |
//! | `postponement` | How long the commits of a leaf may prefer lower keys to that of an operation |
//! | `watermark` | How far a tail may advance while its senders have a backlog |
//! | `locking`, `contention` | Locking a leaf or finding its holder, and predicting which it will be |
//! | `lookahead` | Locking the leaves that ascending writes will reach next |
//! | `large_values`, `evaluation`, `mutation`, `answers` | The results and the changes of a batch |
//! | `batch`, `pipeline`, `refusals` | Its commit and its answers, their waits for replies, and its operations in a full pool |
//! | `block`, `slot_margins` | Single writes to leaves that nobody holds, and how much of a leaf they read |

mod answers;
mod batch;
mod block;
mod combiner;
mod contention;
mod evaluation;
mod holder_reads;
mod large_values;
mod locking;
mod lookahead;
mod mutation;
mod pipeline;
mod postponement;
mod queues;
mod refusals;
mod rerouting;
mod router;
mod serving;
mod slot_margins;
mod sorting;
mod watermark;

pub(crate) use self::mutation::apply_mutation;
pub use self::mutation::parse_integer;
pub(crate) use self::router::Writer;
