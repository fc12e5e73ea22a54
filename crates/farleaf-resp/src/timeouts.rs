//! When the timeout of a command begins. The worker enforces it.
//!
//! 1. It begins when the command arrives, which can be long before this thread learns of it.
//! 2. A command that waits for earlier ones of its own connection counts as arriving when they advance, so that a
//!    long pipeline does not time out ([`timers`]). It fails if none of them ends for a whole timeout.
//! 3. That of a write begins no later than its client is known to have been connected ([`liveness`]).
//! 4. A range delete has a timeout for each step, so rule 3 gives it a deadline of its own ([`range_deadlines`]).
//! 5. Input that waits in the client behind input that has timed out can be as old. So none of it runs, and the
//!    connection closes (journal/bug-blocked-input-runs-late.md).

mod liveness;
mod range_deadlines;
mod timers;

pub(crate) use liveness::Liveness;
pub(crate) use range_deadlines::RangeDeadlines;
pub(crate) use timers::{CommandTimer, PollHistory, ReadTimer};
