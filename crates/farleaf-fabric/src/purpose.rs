//! Attribution of verbs and wire bytes to the work that caused them.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::pin::Pin;
use std::task::{Context, Poll};

use serde::Serialize;

thread_local! {
    static CURRENT_PURPOSE: Cell<Purpose> = const { Cell::new(Purpose::Other) };
}

/// Why a verb is posted. A link counts each verb under the innermost purpose of its thread, which
/// [`Purpose::enter`] and [`Purpose::instrument`] set. It never affects behavior.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// The first read of a lookup, and the reads of a large value.
    Lookup,
    /// The reads of a scan page that follow its route.
    Scan,
    /// Reads that correct a route: of another block, a left sibling or a parent.
    Misdirected,
    /// Delegated requests, answers, doorbells and consumed offsets.
    Mailbox,
    /// Attempts to lock a leaf, with the image that they read, and all unlocks.
    Lock,
    /// Writes to leaves and to new nodes, on both replicas.
    Commit,
    /// The insertion of downlinks into parents, with their locks.
    Downlink,
    /// Allocation tables, with their locks.
    Allocation,
    /// Routing information that no request waits for.
    Hint,
    /// The copy of a shard to a new replica.
    Copy,
    /// The request and reply headers of frames.
    FrameHeader,
    /// Membership, recovery and maintenance.
    Other,
}

impl Purpose {
    /// Every variant, in the order of the declaration.
    pub const ALL: [Self; 12] = [
        Self::Lookup,
        Self::Scan,
        Self::Misdirected,
        Self::Mailbox,
        Self::Lock,
        Self::Commit,
        Self::Downlink,
        Self::Allocation,
        Self::Hint,
        Self::Copy,
        Self::FrameHeader,
        Self::Other,
    ];

    /// Sets the purpose until the guard is dropped. Do not hold the guard across an `await`.
    #[inline]
    pub fn enter(self) -> PurposeGuard {
        PurposeGuard { previous: CURRENT_PURPOSE.replace(self) }
    }

    /// Sets the purpose during each poll of `future`. Tasks that it spawns do not inherit it.
    #[inline]
    pub fn instrument<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        Instrumented { purpose: self, future }
    }

    #[inline]
    pub(crate) fn get_current() -> Self {
        CURRENT_PURPOSE.get()
    }
}

/// Prints the name in snake case, as in reports.
impl fmt::Display for Purpose {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Restores the previous [`Purpose`] when it is dropped.
#[must_use]
pub struct PurposeGuard {
    previous: Purpose,
}

impl Drop for PurposeGuard {
    #[inline]
    fn drop(&mut self) {
        CURRENT_PURPOSE.set(self.previous);
    }
}

pin_project_lite::pin_project! {
    // An `async` block would store `future` twice.
    struct Instrumented<F> {
        purpose: Purpose,
        #[pin]
        future: F,
    }
}

impl<F: Future> Future for Instrumented<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let _purpose = self.purpose.enter();
        self.project().future.poll(context)
    }
}

/// The traffic of one [`Purpose`]. A verb and its reply count when the verb is posted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PurposeTraffic {
    /// Posted verbs.
    pub verb_count: u64,
    /// Bytes of requests and replies.
    pub wire_bytes: u64,
}

#[derive(Default)]
pub(crate) struct PurposeCounters([Cell<PurposeTraffic>; Purpose::ALL.len()]);

impl PurposeCounters {
    #[inline]
    pub(crate) fn add_traffic(&self, purpose: Purpose, verb_count: u64, byte_count: usize) {
        self.0[purpose as usize].update(|total| PurposeTraffic {
            verb_count: total.verb_count + verb_count,
            wire_bytes: total.wire_bytes + byte_count as u64,
        });
    }

    pub(crate) fn list_totals(&self) -> BTreeMap<Purpose, PurposeTraffic> {
        Purpose::ALL.map(|purpose| (purpose, self.0[purpose as usize].get())).into()
    }
}
