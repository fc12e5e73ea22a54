//! Reliable, ordered byte streams between workers, through the memory servers.
//!
//! Each lease has a *home* member. A sender writes into a ring in its own scratch slot on the
//! receiver's home, and then sets its doorbell word in the receiver's slot there. The receiver
//! polls its doorbells. Each word has a single writer, so nothing is lost or overwritten, and no
//! atomic is needed.
//!
//! The receiver *marks* how far it has delivered, and makes no effect of a message visible before
//! that mark is stored. After the receiver has been fenced, the mark tells a sender exactly which
//! messages have had no visible effect.

mod doorbells;
mod inbox;
mod outbox;
mod read_ahead;
mod ring;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Notify, Purpose, Ticket, Timestamp};
use rustc_hash::FxHashMap;

use self::outbox::Outbox;
use self::ring::RingSpace;
use crate::session::Session;

/// A worker that holds an uncontended lock polls as if it had been idle for this long.
const CONTENTION_IDLE_TIME: Duration = Duration::from_millis(8);

/// The consumer of a [`Mailbox`].
pub trait Receiver {
    /// Handles the unconsumed bytes from `sender`, and returns how many it consumed.
    fn receive_bytes(self: Rc<Self>, sender: LeaseId, bytes: &[u8]) -> usize;

    /// Reports that `peer` is fenced, after everything it sent was received. It has not marked
    /// the bytes sent to it from stream offset `unmarked_offset` on.
    fn handle_peer_end(self: Rc<Self>, peer: LeaseId, unmarked_offset: u64);

    /// Returns whether any peer may have a reason to send. If not, the bytes of a peer that is not
    /// awaited are received up to 16 round trips later.
    fn is_expecting_requests(&self) -> bool;

    /// Calls `visit` with each peer that has yet to answer a message.
    fn visit_awaited_peers(&self, visit: &mut dyn FnMut(LeaseId));
}

/// The streams of one session.
pub struct Mailbox {
    session: Rc<Session>,
    outboxes: RefCell<FxHashMap<LeaseId, Rc<Outbox>>>,
    /// Outboxes with bytes that are not in their ring yet.
    dirty_outboxes: RefCell<Vec<Rc<Outbox>>>,
    ring_spaces: RefCell<Vec<RingSpace>>,
    chunk_buffer: RefCell<Vec<u8>>,
    latest_mark: RefCell<Option<Ticket>>,
    /// The poll interval is a fraction of the time since then.
    active_at: Cell<Timestamp>,
    is_sleeping: Cell<bool>,
    /// The shortest time between two polls, and between two flushes.
    pause: Cell<Duration>,
    is_paused: Cell<bool>,
    activated: Notify,
    poll_count: Cell<u64>,
    /// A task waits until `poll_count` has this value.
    awaited_poll_count: Cell<u64>,
    polled: Notify,
    has_peers: Cell<bool>,
    is_closed: Cell<bool>,
}

impl Mailbox {
    /// Creates a mailbox. It receives nothing until [`Mailbox::start`].
    pub fn new(session: Rc<Session>) -> Rc<Self> {
        let create_space = |_| RingSpace::new(session.scratch.get_ring_pages());
        Rc::new(Self {
            ring_spaces: RefCell::new((0..session.get_member_count()).map(create_space).collect()),
            session,
            outboxes: RefCell::default(),
            dirty_outboxes: RefCell::default(),
            chunk_buffer: RefCell::default(),
            latest_mark: RefCell::default(),
            active_at: Cell::default(),
            is_sleeping: Cell::default(),
            pause: Cell::default(),
            is_paused: Cell::default(),
            activated: Notify::default(),
            poll_count: Cell::default(),
            awaited_poll_count: Cell::default(),
            polled: Notify::default(),
            has_peers: Cell::default(),
            is_closed: Cell::default(),
        })
    }

    /// Starts delivering to `receiver`.
    pub fn start(self: &Rc<Self>, receiver: Rc<dyn Receiver>) {
        self.session
            .spawner
            .spawn(Purpose::Mailbox.instrument(self.clone().poll_doorbells(receiver.clone())));
        self.session.spawner.spawn(self.clone().watch_peers(receiver));
    }

    /// Returns the write of the mark that covers everything delivered so far, unless it is stored.
    /// The receiver awaits it before a commit or an answer shows the effect of a message.
    #[inline]
    pub fn get_pending_mark(&self) -> Option<Ticket> {
        let mut mark = self.latest_mark.borrow_mut();
        mark.take_if(|ticket| ticket.get_data().is_some());
        mark.clone()
    }

    /// Returns whether this session has sent or received anything.
    pub fn has_peers(&self) -> bool {
        self.has_peers.get()
    }

    /// Stops reading rings, and waits until everything that was read has been delivered.
    pub async fn stop_receiving(&self) {
        self.is_closed.set(true);
        if self.has_peers.get() {
            self.wait_for_polls(2).await;
        }
    }

    /// Keeps polling at a moderate rate, because this worker holds a lock that others may need.
    pub fn expect_contention(&self) {
        let now = self.session.fabric.get_time();
        let was_slow = now - self.active_at.get() > CONTENTION_IDLE_TIME * 2;
        let active_at = Timestamp(now.0.saturating_sub(CONTENTION_IDLE_TIME.as_nanos() as u64));
        self.active_at.set(active_at.max(self.active_at.get()));
        if was_slow && self.is_sleeping.replace(false) {
            self.activated.notify_all();
        }
    }

    /// Makes the mailbox sleep for `pause` after each poll, and send only when it polls.
    pub fn set_pause(&self, pause: Duration) {
        self.pause.set(pause);
    }

    /// Makes polling frequent for a while, because a message is likely.
    #[inline]
    pub fn expect_messages(&self) {
        self.active_at.set(self.session.fabric.get_time());
        if self.is_sleeping.replace(false) {
            self.activated.notify_all();
        }
    }
}
