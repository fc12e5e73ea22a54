//! Delegation: a worker that finds a leaf locked sends its operations to the holder, which commits
//! them with everyone else's. No worker is assigned a range, and any worker can still take any lock.
//!
//! | Module | Job |
//! | --- | --- |
//! | `delegator`, `peer`, `hints` | The operations that this worker sends, and where to |
//! | `responder`, `parking` | The operations that it receives, and their wait for an echo |
//! | `superseding` | The puts of slow senders, whose echoes are too late for a hot key |
//! | `handoff` | Which worker should hold a hot range |
//! | `slowness`, `lag` | Whether this worker is too slow to hold any |
//! | `pauses` | The lease of a holder that is paused repeatedly |

mod delegator;
mod handoff;
mod hints;
mod lag;
mod parking;
mod pauses;
mod peer;
mod responder;
mod slowness;
mod superseding;

pub(crate) use self::delegator::Delegator;
pub(crate) use self::handoff::Balancer;
pub(crate) use self::hints::Destination;
pub(crate) use self::parking::ParkedWrites;
pub(crate) use self::pauses::{HolderMonitor, PauseReporter};
pub(crate) use self::responder::{RemoteRequest, Responder};
pub(crate) use self::slowness::PeakDelay;
pub(crate) use self::superseding::is_overwrite;
