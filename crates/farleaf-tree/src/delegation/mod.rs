//! Delegation: a worker that finds a leaf locked sends its operations to the holder, which commits
//! them with everyone else's. No worker is assigned a range, and any worker can still take any lock.
//!
//! | Module | Job |
//! | --- | --- |
//! | `delegator`, `peer`, `hints` | The operations that this worker sends, and where to |
//! | `sending`, `withheld` | The writes that wait for room in the window of their holder |
//! | `responder`, `parking` | The operations that it receives, and their wait for an echo |
//! | `superseding` | The puts of slow senders, whose echoes are too late for a hot key |
//! | `handoff`, `overload` | Which worker should hold a hot range |
//! | `resumption` | The holders of the hot ranges in a new epoch |
//! | `progress` | The delays of this worker, which it reports to the others |
//! | `proxy` | The faster worker that locks leaves for this one |
//! | `revocation` | The lease of a holder that hardly progresses |

mod compression;
mod delegator;
mod handoff;
mod hints;
mod overload;
mod parking;
mod peer;
mod progress;
mod proxy;
mod responder;
mod resumption;
mod revocation;
mod sending;
mod superseding;
mod withheld;

pub(crate) use self::delegator::Delegator;
pub(crate) use self::handoff::Balancer;
pub(crate) use self::hints::Destination;
pub(crate) use self::parking::ParkedWrites;
pub(crate) use self::progress::ProgressReporter;
pub(crate) use self::proxy::ProxySelector;
pub(crate) use self::responder::{RemoteRequest, Responder};
pub(crate) use self::revocation::HolderMonitor;
pub(crate) use self::sending::MAX_DECLINE_TIME;
pub(crate) use self::superseding::is_overwrite;
pub(crate) use self::withheld::WithheldWrites;
