//! Accepts connections and runs their handshakes, so that no event loop works for a peer without the token.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use farleaf_fabric::Timestamp;
use farleaf_socket::{PolledListener, Socket, start_thread};
use mio::event::Event;
use mio::{Events, Poll, Token, Waker};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use crate::event_loop::{PeerSender, log_failure};
use crate::peer::{Peer, PeerResult};
use crate::server::Shared;

/// The most connections that have not authenticated. All 3,072 workers of the largest fleet fit at once.
const MAX_PENDING_COUNT: usize = 4096;
/// The most bytes that a peer may send before it has authenticated. A handshake with TLS takes under 2 KiB.
const MAX_HANDSHAKE_BYTES: u64 = 4 << 10;
/// New connections take at least this many turns to displace all pending ones. A handshake takes up to 3.
const MIN_TURN_COUNT: usize = 16;
/// The peers that a turn takes per thread from each of its two orders. Their key exchanges take a few milliseconds.
const BATCH_SIZE_PER_THREAD: usize = 16;
/// The pause after a failed `accept`, if no pending connection can free a file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The least time between two warnings about displaced connections.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const LISTENER_TOKEN: Token = Token(usize::MAX);
const STOP_TOKEN: Token = Token(usize::MAX - 1);

/// The threads that run handshakes. Dropping it stops listening, and closes the pending connections.
pub(crate) struct Authenticator {
    stop_waker: Waker,
    thread: Option<JoinHandle<()>>,
}

impl Authenticator {
    /// Starts the threads. Each peer that authenticates is passed to one of `peer_senders`.
    pub(crate) fn start(
        listener: TcpListener,
        shared: Arc<Shared>,
        peer_senders: Vec<PeerSender>,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let stop_waker = Waker::new(poll.registry(), STOP_TOKEN)?;
        let pool = ThreadPoolBuilder::new()
            .num_threads(shared.options.thread_count)
            .thread_name(|index| format!("handshake-{index}"))
            .build()
            .map_err(io::Error::other)?;
        let handshake_loop = HandshakeLoop {
            listener: PolledListener::new(listener, poll.registry(), LISTENER_TOKEN)?,
            poll,
            shared,
            peer_senders,
            pending: BTreeMap::new(),
            ready: BTreeSet::new(),
            cursor: 0,
            accepted_count: 0,
            can_accept: true,
            next_warning_at: Timestamp(0),
        };
        let run_loop = move || pool.install(|| handshake_loop.run()).expect("epoll works");
        Ok(Self { stop_waker, thread: Some(start_thread("acceptor", run_loop)?) })
    }
}

impl Drop for Authenticator {
    fn drop(&mut self) {
        self.stop_waker.wake().expect("an open eventfd accepts a write");
        self.thread.take().map(JoinHandle::join);
    }
}

struct HandshakeLoop {
    poll: Poll,
    listener: PolledListener,
    shared: Arc<Shared>,
    peer_senders: Vec<PeerSender>,
    /// The peers that have not authenticated, by their number, which is also their token. The first is the oldest.
    pending: BTreeMap<usize, Box<Peer>>,
    /// The numbers of the pending peers that have input or unsent bytes.
    ready: BTreeSet<usize>,
    /// The number at which the round robin over `ready` continues.
    cursor: usize,
    accepted_count: usize,
    /// Whether the backlog of the listener may have a connection.
    can_accept: bool,
    next_warning_at: Timestamp,
}

impl HandshakeLoop {
    fn run(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(MAX_PENDING_COUNT + 2);
        loop {
            match self.poll.poll(&mut events, self.compute_timeout()) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                match event.token() {
                    STOP_TOKEN => return Ok(()),
                    LISTENER_TOKEN => self.can_accept = true,
                    Token(number) => self.handle_event(number, event),
                }
            }
            let now = self.shared.clock.read_time();
            let waiting_peers: Vec<_> = (self.take_batch(now).into_par_iter())
                .filter_map(|(number, peer)| Some((number, self.update_peer(peer, now)?)))
                .collect();
            self.pending.extend(waiting_peers);
            if self.can_accept {
                self.accept_connections();
            }
        }
    }

    fn handle_event(&mut self, number: usize, event: &Event) {
        let Some(peer) = self.pending.get_mut(&number) else { return };
        peer.socket.handle_event(event);
        if peer.socket.has_hangup() {
            // A client that has given up needs no key exchange.
            self.remove_peer(number);
        } else if peer.can_receive() || peer.socket.get_unsent_length() > 0 {
            self.ready.insert(number);
        }
    }

    fn remove_peer(&mut self, number: usize) -> Option<(usize, Box<Peer>)> {
        self.ready.remove(&number);
        self.pending.remove_entry(&number)
    }

    fn remove_oldest_peer(&mut self) -> Option<(usize, Box<Peer>)> {
        self.remove_peer(*self.pending.first_key_value()?.0)
    }

    fn get_batch_size(&self) -> usize {
        BATCH_SIZE_PER_THREAD * self.shared.options.thread_count
    }

    /// Removes the peers of one turn: the newest ready ones, so that a new client does not wait for an earlier burst,
    /// as many in round-robin order, so that none starves, and the overdue ones.
    fn take_batch(&mut self, now: Timestamp) -> Vec<(usize, Box<Peer>)> {
        let rotation = self.ready.range(self.cursor..).chain(self.ready.range(..self.cursor));
        let mut numbers: Vec<_> = rotation.take(self.get_batch_size()).copied().collect();
        self.cursor = numbers.last().map_or(0, |number| number + 1);
        numbers.extend(self.ready.iter().rev().take(self.get_batch_size()));
        let mut batch: Vec<_> = numbers.into_iter().filter_map(|it| self.remove_peer(it)).collect();
        while self.get_next_deadline().is_some_and(|deadline| deadline <= now) {
            batch.extend(self.remove_oldest_peer());
        }
        batch
    }

    fn get_next_deadline(&self) -> Option<Timestamp> {
        self.pending.first_key_value()?.1.get_handshake_deadline()
    }

    fn compute_timeout(&self) -> Option<Duration> {
        match self.can_accept || !self.ready.is_empty() {
            true => Some(Duration::ZERO),
            false => self.get_next_deadline().map(|it| it - self.shared.clock.read_time()),
        }
    }

    /// Returns `peer` if it is still pending. Otherwise it is closed, or passed to its event loop.
    fn update_peer(&self, mut peer: Box<Peer>, now: Timestamp) -> Option<Box<Peer>> {
        if let Err(error) = advance_handshake(&mut peer, &self.shared, now) {
            log_failure(&peer, &*error);
            return None;
        }
        if peer.get_handshake_deadline().is_some() {
            return (!peer.is_finished()).then_some(peer);
        }
        peer.socket.deregister(self.poll.registry()).ok()?;
        let thread_index = peer.get_thread_index(self.shared.lock_scaler().get_active_count());
        self.peer_senders[thread_index].send_peer(*peer);
        None
    }

    /// Accepts the next connections of the backlog, and displaces a pending peer for each one beyond a limit.
    fn accept_connections(&mut self) {
        let authenticated_count = self.listener.get_connection_count() - self.pending.len();
        let max_connections = self.shared.options.max_connections;
        let max_pending_count =
            max_connections.saturating_sub(authenticated_count).min(MAX_PENDING_COUNT);
        let mut max_accept_count = (max_pending_count / MIN_TURN_COUNT).max(1);
        if !self.ready.is_empty() {
            // The round robin then passes each peer 3 times before new connections can displace it. The others wait
            // in the kernel's backlog.
            max_accept_count = max_accept_count.min(self.get_batch_size() / 4);
        }
        for _ in 0..max_accept_count {
            match self.listener.accept_socket() {
                Ok(Some(_)) if max_pending_count == 0 => {
                    tracing::warn!(max_connections, "refused a connection at the limit");
                }
                Ok(Some(socket)) => {
                    if self.pending.len() >= max_pending_count {
                        self.displace_oldest_peer();
                    }
                    if let Err(error) = self.add_peer(socket) {
                        tracing::debug!(%error, "dropped a new connection");
                    }
                }
                Ok(None) => {}
                Err(error) => return self.handle_accept_error(&error),
            }
        }
    }

    fn handle_accept_error(&mut self, error: &io::Error) {
        if error.kind() == io::ErrorKind::WouldBlock {
            self.can_accept = false;
        } else if !self.pending.is_empty() {
            // Usually no file descriptor is free.
            self.displace_oldest_peer();
        } else {
            tracing::warn!(%error, "cannot accept a connection");
            thread::sleep(ACCEPT_RETRY_DELAY);
        }
    }

    fn add_peer(&mut self, socket: Socket) -> PeerResult {
        let number = self.accepted_count;
        self.accepted_count += 1;
        let mut peer = Box::new(Peer::new(socket, number, &self.shared)?);
        peer.socket.register(self.poll.registry(), Token(number))?;
        self.pending.insert(number, peer);
        Ok(())
    }

    fn displace_oldest_peer(&mut self) {
        let (pending_count, now) = (self.pending.len(), self.shared.clock.read_time());
        if let Some((_, peer)) = self.remove_oldest_peer()
            && self.next_warning_at <= now
        {
            self.next_warning_at = now + WARNING_INTERVAL;
            let peer = peer.socket.get_peer_address();
            tracing::warn!(%peer, pending_count, "closed the oldest unauthenticated connection to accept a new one");
        }
    }
}

/// Handles all input of `peer` until it has authenticated, and enforces the limits of its handshake.
fn advance_handshake(peer: &mut Peer, shared: &Shared, now: Timestamp) -> PeerResult {
    loop {
        peer.receive_frames(shared)?;
        if peer.get_handshake_deadline().is_none() {
            return Ok(());
        }
        if peer.socket.get_received_count() > MAX_HANDSHAKE_BYTES {
            return Err(format!("the handshake exceeds {MAX_HANDSHAKE_BYTES} bytes").into());
        }
        if !peer.can_receive() {
            return peer.check_timeouts(shared, now);
        }
    }
}
