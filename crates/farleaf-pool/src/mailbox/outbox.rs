//! The requesting side of a mailbox: it writes requests and reads their answers, in frames that
//! leave anyway.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::task::Context;
use std::time::Duration;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{LeaseId, Notify, Purpose, SeededBug, Sleep, Ticket, Timestamp};
use futures::FutureExt;
use rustc_hash::FxHashMap;

use super::ring::{CHUNK_HEADER_BYTES, StreamId};
use super::ring_space::compute_share;
use super::stream::{Stream, StreamReader, StreamWriter, get_word};
use super::{FrameTrigger, RESIZE_INTERVAL};
use crate::scratch::Channel;
use crate::session::{Session, wait_for_reply};

/// A member is polled after the time since its last activity divided by this.
const IDLE_DIVISOR: u32 = 16;
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Room for a second chunk, and for the messages besides answers.
const ANSWER_SLACK_BYTES: u64 = 3 * CHUNK_HEADER_BYTES as u64;

/// This many requests to one peer pay for a frame of their own, so they do not wait for the pace.
const MAX_PACED_REQUEST_COUNT: usize = 128;

/// A poll reads no more than the traffic of this many polls suggests, so late answers cost no more.
const RECENT_POLL_COUNT: usize = 4;

/// The end of a peer, which has been fenced.
pub struct PeerEnd {
    /// Its lease.
    pub peer: LeaseId,
    /// What it had answered, and [`Outbox::receive_answers`] has not passed on.
    pub answers: Vec<u8>,
    /// It has not consumed the requests from this stream offset on.
    pub consumed_offset: u64,
}

/// The streams to and from one peer.
struct Peer {
    lease: LeaseId,
    /// The peer has ended, or is newer than the last listing.
    is_suspect: Cell<bool>,
    is_ending: Cell<bool>,
    state: RefCell<PeerState>,
}

#[derive(Default)]
struct PeerState {
    /// The requests and the answers, once the slots of the peer are known.
    streams: Option<[Stream; 2]>,
    writer: StreamWriter,
    reader: StreamReader,
    doorbell_read: Option<Ticket>,
    /// The requests since `writer` last had no unsent bytes.
    unsent_count: usize,
    /// The bytes that the outstanding answers probably take.
    expected_length: u64,
    /// The bytes of the answers that were requested or received after each of the last polls.
    recent_lengths: [u64; RECENT_POLL_COUNT],
    /// When answers last arrived, or began to be outstanding.
    progressed_at: Timestamp,
    /// The peer is in [`Member::active_peers`].
    is_active: bool,
}

/// The peers whose home is one member.
#[derive(Default)]
struct Member {
    /// Those with unsent requests or outstanding answers.
    active_peers: RefCell<Vec<Rc<Peer>>>,
    has_requests: Cell<bool>,
    trigger: FrameTrigger,
    /// The last verb of the poll in flight.
    poll: RefCell<Option<Ticket>>,
    active_at: Cell<Timestamp>,
    /// Delays the next poll while no answers come.
    backoff: RefCell<Option<Sleep>>,
}

/// The requests of one session.
pub struct Outbox {
    session: Rc<Session>,
    peers: RefCell<FxHashMap<LeaseId, Rc<Peer>>>,
    /// The peers whose streams have ended, each with its home, for as long as that lists them. A second
    /// pair of streams would have the same identity, and take the old answers for its own.
    former_peers: RefCell<FxHashMap<LeaseId, usize>>,
    members: Vec<Member>,
    ended: RefCell<VecDeque<PeerEnd>>,
    peer_ended: Notify,
}

impl Outbox {
    /// Starts an outbox.
    pub fn start(session: Rc<Session>) -> Rc<Self> {
        let outbox = Rc::new(Self {
            members: (0..session.get_member_count()).map(|_| Member::default()).collect(),
            session,
            peers: RefCell::default(),
            former_peers: RefCell::default(),
            ended: RefCell::default(),
            peer_ended: Notify::default(),
        });
        outbox.session.spawner.spawn(outbox.clone().watch_peers());
        outbox.session.spawner.spawn(Purpose::Mailbox.instrument(outbox.clone().resize_rings()));
        outbox
    }

    /// Appends the bytes that `encode` produces to the requests for `lease`, and returns their stream
    /// offsets. Their answer takes about `answer_length` bytes. The caller bounds what it has outstanding.
    #[inline]
    pub fn send_request(
        self: &Rc<Self>,
        lease: LeaseId,
        answer_length: u64,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> Range<u64> {
        let mut peers = self.peers.borrow_mut();
        let peer = peers.entry(lease).or_insert_with(|| self.create_peer(lease));
        let state = &mut *peer.state.borrow_mut();
        if state.writer.unsent.is_empty() {
            self.activate_peer(peer, state);
            state.unsent_count = 0;
        }
        state.unsent_count += 1;
        if state.unsent_count == MAX_PACED_REQUEST_COUNT
            && let Some([requests, _]) = state.streams
        {
            requests.get_link(&self.session).expedite();
        }
        if state.expected_length == 0 {
            state.progressed_at = self.session.fabric.get_time();
        }
        state.expected_length += answer_length;
        state.recent_lengths[0] += answer_length;
        let offset = state.writer.get_end_offset();
        encode(&mut state.writer.unsent);
        offset..state.writer.get_end_offset()
    }

    /// Returns whether `lease` is not known to have ended.
    pub fn is_peer_usable(&self, lease: LeaseId) -> bool {
        self.peers.borrow().get(&lease).is_none_or(|peer| !peer.is_ending.get())
            && !self.is_former_peer(lease)
    }

    fn is_former_peer(&self, lease: LeaseId) -> bool {
        self.former_peers.borrow().contains_key(&lease)
            && !self.session.fabric.has_bug(SeededBug("reopen-ended-stream"))
    }

    fn create_peer(self: &Rc<Self>, lease: LeaseId) -> Rc<Peer> {
        self.session.mailbox_space.has_peers.set(true);
        let (is_suspect, is_ending, state) = Default::default();
        let peer = Rc::new(Peer { lease, is_suspect, is_ending, state });
        if self.is_former_peer(lease) {
            peer.is_suspect.set(true);
            peer.is_ending.set(true);
            self.report_end(PeerEnd { peer: lease, answers: Vec::new(), consumed_offset: 0 });
        } else {
            self.session.spawner.spawn(self.clone().locate_peer(peer.clone()));
        }
        peer
    }

    async fn locate_peer(self: Rc<Self>, peer: Rc<Peer>) {
        let (session, own_id) = (&self.session, self.session.lease.id);
        if let Some((member, slot)) = session.directory.locate_home(peer.lease).await {
            let own_slot = session.lease.slots[member];
            let create_stream = |channel, writer_slot, reader_slot| {
                let id = StreamId::new(own_id, peer.lease, channel);
                Stream { id, channel, member, writer_slot, reader_slot }
            };
            let state = &mut *peer.state.borrow_mut();
            state.streams = Some([
                create_stream(Channel::Requests, own_slot, slot),
                create_stream(Channel::Answers, slot, own_slot),
            ]);
            self.activate_peer(&peer, state);
        }
        self.check_peer(&peer);
    }

    fn activate_peer(&self, peer: &Rc<Peer>, state: &mut PeerState) {
        let Some([requests, _]) = state.streams else { return };
        let member = &self.members[requests.member];
        member.has_requests.set(true);
        member.active_at.set(self.session.fabric.get_time());
        if !std::mem::replace(&mut state.is_active, true) {
            member.active_peers.borrow_mut().push(peer.clone());
        }
    }

    /// Adds the requests and the polls to the frames that are about to leave. Call it last before the
    /// driver sends them. The waker of `context` is woken when there is more to do.
    pub fn flush(&self, context: &mut Context<'_>) {
        let _purpose = Purpose::Mailbox.enter();
        for (index, member) in self.members.iter().enumerate() {
            let (mut peers, mut poll) =
                (member.active_peers.borrow_mut(), member.poll.borrow_mut());
            if peers.is_empty() {
                continue;
            }
            let mut backoff = member.backoff.borrow_mut();
            backoff.take_if(|sleep| sleep.poll_unpin(context).is_ready());
            let link = self.session.get_member_link(index);
            let may_poll = poll.is_none() && (backoff.is_none() || member.has_requests.get());
            if !(may_poll || member.has_requests.get()) || !member.trigger.check_due(link) {
                continue;
            }
            member.has_requests.set(false);
            peers.retain(|peer| {
                let state = &mut *peer.state.borrow_mut();
                state.is_active = !peer.is_ending.get() && self.exchange(member, state, may_poll);
                state.is_active
            });
            if may_poll && !peers.is_empty() {
                poll.insert(link.ping()).poll_completion(context);
            }
        }
    }

    /// Posts the verbs of one peer, and returns whether it needs more later.
    fn exchange(&self, member: &Member, state: &mut PeerState, may_poll: bool) -> bool {
        let (session, [requests, answers]) = (&self.session, state.streams.expect("it is active"));
        // The requests of this frame cannot have an answer yet.
        if may_poll && state.expected_length > 0 && state.writer.written_position > 0 {
            if self.expects_new_ring(state) {
                state.reader.store_offset(session, answers);
                let address = answers.locate_doorbell(session);
                state.doorbell_read = Some(answers.get_link(session).read(address, WORD_BYTES));
            }
            if state.reader.has_ring() {
                let length = state.expected_length.min(state.recent_lengths.iter().sum());
                state.reader.post_read(session, answers, length + ANSWER_SLACK_BYTES);
                state.recent_lengths.rotate_right(1);
                state.recent_lengths[0] = 0;
            }
        }
        if !state.writer.unsent.is_empty() {
            state.writer.write_chunks(session, requests, self.count_peers_per_member());
            member.has_requests.update(|has_any| has_any || !state.writer.unsent.is_empty());
        }
        state.expected_length > 0 || !state.writer.unsent.is_empty()
    }

    /// Returns whether the answers have no ring yet, or are so late that the peer may be moving them.
    #[inline]
    fn expects_new_ring(&self, state: &PeerState) -> bool {
        let delay = self.session.fabric.get_time() - state.progressed_at;
        let overdue_time = self.session.get_overdue_time();
        // A ring of a suitable size moves only if the peer has seen another number of leases.
        let is_suitable = || {
            let share = self.get_answer_share();
            (share / 2..=share).contains(&state.reader.get_page_count())
        };
        !state.reader.has_ring()
            || (delay > overdue_time / 2 && (delay > overdue_time * 4 || !is_suitable()))
    }

    /// Returns the pages that a holder allows to each ring of answers.
    fn get_answer_share(&self) -> usize {
        let session = &self.session;
        compute_share(session.scratch.get_ring_pages().end, session.directory.get_lease_count())
    }

    fn count_peers_per_member(&self) -> usize {
        self.session.directory.get_lease_count() / self.members.len() + 1
    }

    /// Resizes the rings of requests, and lets the peers shrink the oversized rings of answers that no
    /// poll reads.
    async fn resize_rings(self: Rc<Self>) {
        let session = &self.session;
        loop {
            session.sleep_coarsely(RESIZE_INTERVAL).await;
            let share = self.get_answer_share();
            for peer in self.peers.borrow().values().filter(|peer| !peer.is_ending.get()) {
                let state = &mut *peer.state.borrow_mut();
                let Some([requests, answers]) = state.streams else { continue };
                state.writer.resize_ring(session, requests, self.count_peers_per_member());
                if state.expected_length == 0 && state.reader.get_page_count() > share {
                    state.reader.store_offset(session, answers);
                }
            }
        }
    }

    /// Calls `consume` with the unconsumed bytes of each peer that has sent more. It returns how many
    /// it has taken, and how many the outstanding answers of that peer probably take. It must not send.
    pub fn receive_answers(&self, mut consume: impl FnMut(LeaseId, &[u8]) -> (usize, u64)) {
        let (session, _purpose) = (&self.session, Purpose::Mailbox.enter());
        let now = session.fabric.get_time();
        for member in &self.members {
            if member.poll.borrow_mut().take_if(|poll| poll.get_data().is_some()).is_none() {
                continue;
            }
            for peer in member.active_peers.borrow().iter().filter(|peer| !peer.is_ending.get()) {
                let state = &mut *peer.state.borrow_mut();
                if self.finish_poll(state) {
                    let consumed_count;
                    (consumed_count, state.expected_length) =
                        consume(peer.lease, &state.reader.unconsumed);
                    state.reader.unconsumed.drain(..consumed_count);
                    state.progressed_at = now;
                    member.active_at.set(now);
                }
            }
            let interval = ((now - member.active_at.get()) / IDLE_DIVISOR).min(MAX_POLL_INTERVAL);
            let is_idle = interval > session.fabric.get_round_trip();
            member.backoff.replace(is_idle.then(|| session.fabric.sleep(interval)));
        }
    }

    /// Handles the reply to the poll of one peer, and returns whether it has brought bytes.
    fn finish_poll(&self, state: &mut PeerState) -> bool {
        let Some([_, answers]) = state.streams else { return false };
        if let Some(word) = state.doorbell_read.take().as_ref().and_then(get_word) {
            state.reader.update_doorbell(&self.session, answers.id, word);
        }
        let initial_length = state.reader.unconsumed.len();
        state.reader.finish_read(&self.session, answers);
        let received_length = state.reader.unconsumed.len() - initial_length;
        state.recent_lengths[0] += received_length as u64;
        received_length > 0
    }

    /// Returns the next peer that has ended.
    pub async fn wait_for_peer_end(&self) -> PeerEnd {
        self.peer_ended.wait_until(|| !self.ended.borrow().is_empty()).await;
        let mut end = self.ended.borrow_mut().pop_front().expect("the queue is not empty");
        // Until now, requests could still be added to the stream. They are all unconsumed.
        self.peers.borrow_mut().remove(&end.peer);
        if self.session.fabric.has_bug(SeededBug("retry-read-operations")) {
            end.consumed_offset = 0;
        }
        end
    }

    async fn watch_peers(self: Rc<Self>) {
        loop {
            let directory = &self.session.directory;
            directory.updated.wait().await;
            // A released lease is never listed again, so `locate_peer` creates no stream for it.
            let is_listed = |id, home| directory.get_slot(home, id).is_some();
            self.former_peers.borrow_mut().retain(|&id, &mut home| is_listed(id, home));
            self.peers.borrow().values().for_each(|peer| self.check_peer(peer));
        }
    }

    fn check_peer(self: &Rc<Self>, peer: &Rc<Peer>) {
        if !self.session.directory.is_live(peer.lease) && !peer.is_suspect.replace(true) {
            self.session.spawner.spawn(self.clone().end_streams(peer.clone()));
        }
    }

    async fn end_streams(self: Rc<Self>, peer: Rc<Peer>) {
        let session = &self.session;
        if session.directory.check_live(peer.lease).await {
            return peer.is_suspect.set(false);
        }
        peer.is_ending.set(true);
        session.directory.revoke_everywhere(peer.lease).await;
        let mut state = peer.state.take();
        // Requests that are added from now on must not seem to be consumed.
        peer.state.borrow_mut().writer = StreamWriter::from_offset(state.writer.get_end_offset());
        let mut position = state.writer.written_position;
        if let Some([requests, answers]) = state.streams.filter(|_| position > 0) {
            self.former_peers.borrow_mut().insert(peer.lease, requests.member);
            let link = requests.get_link(session);
            let offset_read = link.read(requests.locate_consumed_offset(session), WORD_BYTES);
            let doorbell = wait_for_reply(link.read(answers.locate_doorbell(session), WORD_BYTES));
            let doorbell = doorbell.await.get_word(0);
            state.reader.update_doorbell(session, answers.id, doorbell);
            state.reader.post_read(session, answers, u32::MAX.into());
            // The offset is the peer's only if the peer still had its slot after the read.
            session.directory.refresh_table(requests.member).await;
            state.reader.finish_read(session, answers);
            if session.directory.get_slot(requests.member, peer.lease).is_some() {
                let word = wait_for_reply(offset_read).await.get_word(0);
                position = requests.id.decode_offset(word, position);
            }
            state.writer.free_ring(session, requests.member);
        }
        self.report_end(PeerEnd {
            peer: peer.lease,
            answers: state.reader.unconsumed,
            consumed_offset: state.writer.find_offset(position),
        });
    }

    fn report_end(&self, end: PeerEnd) {
        self.ended.borrow_mut().push_back(end);
        self.peer_ended.notify_all();
    }
}
