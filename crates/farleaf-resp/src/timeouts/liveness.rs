//! The latest time at which a client is known to have been connected.
//!
//! The timeout of a write begins no later, and a range delete stops one timeout after it. So nothing
//! is written long after a client has left (journal/bug-closed-connection-multi-key-delete.md).
//!
//! A missing end of the stream proves nothing while it can wait in the client's kernel, behind input
//! that this server has no room for. An end of the stream may be that of a client that still reads.
//! In both cases only replies give proof, because a closed socket answers them with a reset.
//!
//! A TLS client can send `close_notify` and keep its socket, which acknowledges replies. So its connection receives
//! ahead as far as its memory allows (journal/bug-tls-close-notify-behind-pipeline.md).

use std::io;
use std::time::{Duration, Instant};

use farleaf_socket::Socket;

/// A receive of this many bytes may have found the kernel's buffer full.
const MIN_FULL_RECEIVE_BYTES: usize = 16 << 10;
/// Input that a full buffer has held back arrives within two round trips and this time.
const MAX_RESUMPTION_DELAY: Duration = Duration::from_millis(20);
/// The kernel is asked once the proof is older than this fraction of the timeout.
const SAMPLES_PER_TIMEOUT: u32 = 32;
/// A proof is stale once it is older than this fraction of the timeout.
const STALE_PROOFS_PER_TIMEOUT: u32 = 8;

pub(crate) struct Liveness {
    connected_at: Instant,
    timeout: Duration,
    /// Whether the last turn left input in the kernel.
    has_unreceived_input: bool,
    /// The last receive that may have found the buffer full, while input may still be held back.
    full_receive_at: Option<Instant>,
    /// The bytes that the client had acknowledged at `sampled_at` or later.
    acknowledged_count: u64,
    sampled_at: Instant,
}

impl Liveness {
    pub(crate) fn new(connected_at: Instant, has_input: bool, timeout: Duration) -> Self {
        Self {
            connected_at,
            timeout,
            has_unreceived_input: has_input,
            full_receive_at: None,
            acknowledged_count: 0,
            sampled_at: connected_at,
        }
    }

    #[inline]
    pub(crate) fn get_connected_at(&self) -> Instant {
        self.connected_at
    }

    /// Adds to the age of the proof a `duration` that [`Instant`] has not counted.
    pub(crate) fn backdate_proof(&mut self, duration: Duration) {
        self.connected_at = self.connected_at.checked_sub(duration).unwrap_or(self.connected_at);
    }

    /// Returns whether input may wait in the client, because the kernel's buffer is full or has just been.
    pub(crate) fn may_have_blocked_input(&self, socket: &Socket) -> bool {
        self.full_receive_at.is_some() || socket.count_queued_bytes() >= MIN_FULL_RECEIVE_BYTES
    }

    /// Returns whether a third of the timeout has passed without proof.
    pub(crate) fn is_proof_expiring(&self, now: Instant) -> bool {
        now - self.connected_at >= self.timeout / 3
    }

    /// Records that one receive has returned `length` bytes.
    #[inline]
    pub(crate) fn record_receive(&mut self, length: usize) {
        if length >= MIN_FULL_RECEIVE_BYTES {
            self.full_receive_at = Some(Instant::now());
        }
    }

    #[inline]
    pub(crate) fn record_turn_end(&mut self, socket: &Socket) {
        self.has_unreceived_input = socket.can_receive_ahead();
    }

    /// Looks for newer proof. The events of `socket` before `observed_at` have been handled.
    #[inline]
    pub(crate) fn update_proof(
        &mut self,
        socket: &Socket,
        observed_at: Instant,
        now: Instant,
    ) -> io::Result<()> {
        let is_stream_open = !socket.has_hangup() && !self.has_unreceived_input;
        if (!is_stream_open || self.full_receive_at.is_some())
            && self.sampled_at < now
            && now - self.connected_at >= self.timeout / SAMPLES_PER_TIMEOUT
        {
            self.sample_activity(socket, observed_at, now)?;
        }
        if is_stream_open && self.full_receive_at.is_none() {
            self.connected_at = self.connected_at.max(observed_at);
        }
        Ok(())
    }

    fn sample_activity(
        &mut self,
        socket: &Socket,
        observed_at: Instant,
        now: Instant,
    ) -> io::Result<()> {
        let activity = socket.read_activity()?;
        if activity.is_peer_buffer_full {
            // The close of a socket with unread bytes resets the connection.
            self.connected_at = self.connected_at.max(observed_at);
        } else if activity.acknowledged_count > self.acknowledged_count {
            self.connected_at = self.connected_at.max(self.sampled_at);
        }
        (self.acknowledged_count, self.sampled_at) = (activity.acknowledged_count, now);
        let delay = 2 * activity.round_trip + MAX_RESUMPTION_DELAY;
        self.full_receive_at.take_if(|received_at| *received_at + delay <= observed_at);
        Ok(())
    }

    /// Returns whether a write should wait, because it would lose much of its timeout and newer proof
    /// is about to come. The connection `awaits_reply` if an earlier command has yet to reply.
    #[inline]
    pub(crate) fn is_proof_pending(
        &self,
        socket: &Socket,
        awaits_reply: bool,
        now: Instant,
    ) -> bool {
        now - self.connected_at >= self.timeout / STALE_PROOFS_PER_TIMEOUT
            && (awaits_reply
                || self.acknowledged_count < socket.get_sent_count()
                || (self.full_receive_at.is_some() && !socket.has_hangup()))
    }
}
