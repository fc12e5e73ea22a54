//! Reliable, ordered byte streams between workers, through the memory servers.
//!
//! Each lease has a *home* member. The requests to a lease and its answers are both on its home, in
//! rings in the scratch slots of their writers. A worker that serves requests therefore needs one
//! link for them, and an answer can follow its commit on the same connection. Each word of a stream has a
//! single writer, so nothing is lost or overwritten.
//!
//! The receiver stores its *consumed offset*, and makes no effect of a request visible before that.
//! After the receiver has been fenced, the offset tells a sender exactly which requests have had no
//! visible effect (journal/mailboxes.md).

mod doorbells;
mod inbox;
mod outbox;
mod read_ahead;
mod ring;
mod ring_space;
mod stream;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use farleaf_fabric::Link;

pub use self::inbox::Inbox;
pub use self::outbox::{Outbox, PeerEnd};
use self::ring_space::RingSpace;
use crate::scratch::ScratchLayout;

/// The sizes of the rings are compared with their shares at this interval.
const RESIZE_INTERVAL: Duration = Duration::from_millis(100);

/// The state that the inbox and the outbox of a session share.
pub(crate) struct MailboxSpace {
    /// By member.
    rings: RefCell<Vec<RingSpace>>,
    chunk_buffer: RefCell<Vec<u8>>,
    /// The session has sent or received something, so its peers may still read its slots.
    pub(crate) has_peers: Cell<bool>,
}

impl MailboxSpace {
    pub(crate) fn new(scratch: ScratchLayout, member_count: usize) -> Self {
        let rings = (0..member_count).map(|_| RingSpace::new(scratch.get_ring_pages())).collect();
        Self {
            rings: RefCell::new(rings),
            chunk_buffer: RefCell::default(),
            has_peers: false.into(),
        }
    }
}

/// Delays verbs until their frame leaves, so that they cover all that is queued.
#[derive(Default)]
pub(crate) struct FrameTrigger {
    /// The reply count of the link when the wait began.
    reply_count: Cell<Option<u64>>,
}

impl FrameTrigger {
    /// Returns whether to post now. A link with several frames in flight may never be ready.
    pub(crate) fn check_due(&self, link: &Link) -> bool {
        let initial_count = self.reply_count.get().unwrap_or(link.get_reply_count());
        let is_due = link.is_ready()
            || (link.get_in_flight_count() > 0 && link.get_reply_count() != initial_count);
        self.reply_count.set((!is_due).then_some(initial_count));
        is_due
    }
}
