//! The path of a single-key write, from top to bottom.
//!
//! 1. The [`Writer`] routes it to a leaf that this worker holds, to the holder of the leaf, or to a
//!    leaf that it must lock. A holder routes the requests in its mailbox in the same way.
//! 2. The `Combiner` queues it for that leaf, and runs one task per commit.
//! 3. The `BatchCommitter` applies the queue to the local copy of the leaf, commits that and answers.
//!
//! A small write to a leaf that nobody is known to hold goes to the `BlockWriter` first, which commits it
//! alone if the leaf is free and needs no new layout.

mod apply;
mod batch;
mod block;
mod combiner;
mod router;

pub(crate) use self::router::Writer;
