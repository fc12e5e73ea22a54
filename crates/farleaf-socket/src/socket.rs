//! A non-blocking TCP connection with buffers, for an edge-triggered event loop.

use std::io::{self, IoSlice, Write};
use std::mem::MaybeUninit;
use std::net::{Shutdown, SocketAddr};
use std::time::Duration;

use farleaf_tls::{TlsAcceptor, TlsCodec};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, recv};
use socket2::{MsgHdr, SockRef, TcpKeepalive};

use crate::acceptor::Permit;
use crate::activity::{Activity, read_activity};
use crate::byte_queue::ByteQueue;

/// The least room that the input buffer offers to one `recv`.
const MIN_READ_BYTES: usize = 16 << 10;
/// A larger input buffer grows by an eighth, because its capacity counts toward a memory budget.
const MAX_DOUBLED_BYTES: usize = 3 << 20;
const MIN_LARGE_BYTES: usize = 1 << 20;
/// The room that [`Socket::receive_ahead`] offers to one `recv`.
const AHEAD_READ_BYTES: usize = 64 << 10;
/// [`Socket::shrink_buffers`] keeps this much of the input buffer.
const RETAINED_BYTES: usize = 128 << 10;
/// The kernel probes a connection that was idle this long, and closes it if the peer is gone.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);

/// An accepted connection. Its owner bounds the buffers, by when it receives and sends.
pub struct Socket {
    stream: TcpStream,
    /// With TLS, `unsent` and `sent_count` are about records, and all other buffers hold plaintext.
    tls: Option<TlsCodec>,
    peer_address: SocketAddr,
    input: Vec<u8>,
    consumed_length: usize,
    /// Received bytes that follow `input`.
    backlog: ByteQueue,
    unsent: ByteQueue,
    /// The bytes that the kernel has taken.
    sent_count: u64,
    /// The bytes that came from the kernel.
    received_count: u64,
    is_readable: bool,
    is_writable: bool,
    /// The end of the stream has arrived, and raises no further event.
    has_hangup: bool,
    is_broken: bool,
    is_at_end: bool,
    _permit: Permit,
}

impl Socket {
    pub(crate) fn new(stream: std::net::TcpStream, permit: Permit) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        stream.set_nodelay(true)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_TIME);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive.with_interval(KEEPALIVE_TIME / 6))?;
        Ok(Self {
            peer_address: stream.peer_addr()?,
            stream: TcpStream::from_std(stream),
            tls: None,
            input: Vec::new(),
            consumed_length: 0,
            backlog: ByteQueue::default(),
            unsent: ByteQueue::default(),
            sent_count: 0,
            received_count: 0,
            is_readable: false,
            is_writable: true,
            has_hangup: false,
            is_broken: false,
            is_at_end: false,
            _permit: permit,
        })
    }

    /// Encrypts all further bytes in both directions. Nothing may have been received yet.
    pub fn start_tls(&mut self, acceptor: &TlsAcceptor) {
        debug_assert!(self.input.is_empty());
        self.tls = Some(acceptor.accept());
    }

    /// Returns the TLS session, if there is one.
    pub fn get_tls(&self) -> Option<&TlsCodec> {
        self.tls.as_ref()
    }

    /// Registers the socket. Pass each of its events to [`Socket::handle_event`].
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Ends the events of the socket, so that another event loop can register it.
    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.stream)
    }

    /// Returns the address of the peer.
    pub fn get_peer_address(&self) -> SocketAddr {
        self.peer_address
    }

    /// Records what `event` reports.
    #[inline]
    pub fn handle_event(&mut self, event: &Event) {
        self.has_hangup |= event.is_read_closed() || event.is_error();
        self.is_broken |= event.is_error();
        self.is_readable |= event.is_readable() || self.has_hangup;
        self.is_writable |= event.is_writable() || event.is_write_closed();
    }

    /// Makes the next [`Socket::receive`] ask the kernel, even if no event came.
    pub fn mark_readable(&mut self) {
        self.is_readable = true;
    }

    /// Returns whether [`Socket::receive`] may make progress without another event.
    #[inline]
    pub fn is_readable(&self) -> bool {
        self.can_receive_ahead() || self.backlog.get_length() > 0
    }

    /// Returns whether the kernel may have bytes, or the end of the stream, that were not received.
    #[inline]
    pub fn can_receive_ahead(&self) -> bool {
        self.is_readable && !self.is_at_end
    }

    /// Returns whether the peer has finished sending, and all of its bytes have reached the input.
    #[inline]
    pub fn is_at_end(&self) -> bool {
        self.is_at_end && self.backlog.get_length() == 0
    }

    /// Appends to the input from the backlog, or else with at most one system call. Returns the number of
    /// bytes that came from the kernel.
    pub fn receive(&mut self) -> io::Result<usize> {
        if !self.is_readable() {
            return Ok(0);
        }
        // Moving the rest costs no more than consuming the start did.
        if self.consumed_length * 2 >= self.input.len() {
            self.input.drain(..self.consumed_length);
            self.consumed_length = 0;
        }
        let length = self.input.len();
        if self.input.capacity() - length < MIN_READ_BYTES {
            // The allocator can reuse freed buffers best if they have few sizes.
            self.input.reserve_exact(match length < MAX_DOUBLED_BYTES {
                true => (length + MIN_READ_BYTES).next_power_of_two() - length,
                false => length / 8,
            });
        }
        let room = self.input.capacity() - length;
        if self.backlog.get_length() > 0 {
            self.backlog.move_front(&mut self.input, room);
            return Ok(0);
        }
        if self.tls.is_some() {
            let length = self.receive_ahead(1)?;
            self.backlog.move_front(&mut self.input, room);
            return Ok(length);
        }
        let result = recv(&self.stream, spare_capacity(&mut self.input), RecvFlags::empty());
        self.record_receive(result, room)
    }

    /// Receives about `max_length` bytes that are not needed yet into the backlog, from which
    /// [`Socket::receive`] takes them later. Returns their number. In the input they would be copied
    /// as it grows, and each copy would leave free memory that no later one fits in.
    pub fn receive_ahead(&mut self, max_length: usize) -> io::Result<usize> {
        let (mut buffer, mut total_length) = ([MaybeUninit::uninit(); AHEAD_READ_BYTES], 0);
        while self.can_receive_ahead() && total_length < max_length {
            let result = recv(&self.stream, &mut buffer, RecvFlags::empty());
            let result = result.map(|((bytes, _), _)| &*bytes);
            let length =
                self.record_receive(result.map(|it| (it.len(), it.len())), AHEAD_READ_BYTES)?;
            self.append_to_backlog(result.unwrap_or_default())?;
            total_length += length;
        }
        Ok(total_length)
    }

    fn append_to_backlog(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else {
            self.backlog.push_bytes(bytes);
            return Ok(());
        };
        let mut plaintext = Vec::with_capacity(bytes.len());
        let result = tls.decrypt(bytes, &mut plaintext);
        self.backlog.push_bytes(&plaintext);
        // This sends the next message of the handshake, or the alert of an error.
        self.send(&[])?;
        let is_closed = result?;
        self.is_at_end |= is_closed;
        self.has_hangup |= is_closed;
        Ok(())
    }

    /// Returns the length in the `result` of a `recv` into `room` bytes.
    #[inline]
    fn record_receive(
        &mut self,
        result: Result<(usize, usize), Errno>,
        room: usize,
    ) -> io::Result<usize> {
        match result {
            Ok((0, _)) => self.is_at_end = true,
            // A short read has emptied the socket, so new bytes raise a new event. This saves the
            // call that would return EAGAIN.
            Ok((length, _)) => {
                self.is_readable = length == room || self.has_hangup;
                self.received_count += length as u64;
            }
            Err(Errno::AGAIN) => self.is_readable = false,
            Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(result.map_or(0, |(length, _)| length))
    }

    /// Returns whether the next [`Socket::receive`] needs no larger input buffer.
    #[inline]
    pub fn has_input_room(&self) -> bool {
        self.input.capacity() - self.input.len() >= MIN_READ_BYTES
    }

    /// Lets the input buffer hold `byte_count` bytes, so that one [`Socket::receive`] can take more.
    pub fn reserve_input(&mut self, byte_count: usize) {
        self.input.reserve_exact(byte_count.saturating_sub(self.input.len()));
    }

    /// Returns the length of the input and the backlog.
    #[inline]
    pub fn get_received_length(&self) -> usize {
        self.get_input().len() + self.backlog.get_length()
    }

    /// Returns the bytes that were received and not consumed, without the backlog.
    #[inline]
    pub fn get_input(&self) -> &[u8] {
        &self.input[self.consumed_length..]
    }

    /// Removes the first `length` bytes of the input.
    #[inline]
    pub fn consume_input(&mut self, length: usize) {
        debug_assert!(length <= self.get_input().len());
        self.consumed_length += length;
    }

    /// Sends `bytes`, and buffers what the kernel does not take.
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        if let Some(mut tls) = self.tls.take() {
            let result = tls
                .queue_plaintext(bytes)
                .and_then(|()| tls.write_records(&mut RecordWriter(self)));
            self.tls = Some(tls);
            return result;
        }
        let mut sent_length = 0;
        if self.get_unsent_length() == 0 && self.is_writable && !bytes.is_empty() {
            sent_length = write_once(&self.stream, bytes)?;
            self.sent_count += sent_length as u64;
            self.is_writable = sent_length == bytes.len();
        }
        self.unsent.push_bytes(&bytes[sent_length..]);
        Ok(())
    }

    /// Sends buffered bytes while the kernel takes them.
    #[inline]
    pub fn flush(&mut self) -> io::Result<()> {
        while self.is_writable
            && let Some(bytes) = self.unsent.get_front()
        {
            let sent_length = write_once(&self.stream, bytes)?;
            self.is_writable = sent_length == bytes.len();
            self.sent_count += sent_length as u64;
            self.unsent.consume_front(sent_length);
        }
        Ok(())
    }

    /// Ends the stream to the peer. Receiving still works.
    pub fn finish_sending(&mut self) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            tls.close();
            self.send(&[])?;
        }
        self.stream.shutdown(Shutdown::Write)
    }

    /// Returns the number of buffered bytes that the kernel has not taken.
    #[inline]
    pub fn get_unsent_length(&self) -> usize {
        self.unsent.get_length()
    }

    /// Returns whether the end of the stream has arrived, perhaps behind bytes that were not received.
    #[inline]
    pub fn has_hangup(&self) -> bool {
        self.has_hangup
    }

    /// Returns whether the connection was reset or has timed out. Earlier bytes can still be received.
    #[inline]
    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    /// Returns the number of bytes that the kernel has taken for sending.
    #[inline]
    pub fn get_sent_count(&self) -> u64 {
        self.sent_count
    }

    /// Returns the number of bytes that have come from the kernel. With TLS, these are the bytes of records.
    pub fn get_received_count(&self) -> u64 {
        self.received_count
    }

    /// Asks the kernel about the peer, with one system call.
    pub fn read_activity(&self) -> io::Result<Activity> {
        read_activity(&self.stream)
    }

    /// Returns the number of bytes that have arrived in the kernel and were not received.
    pub fn count_queued_bytes(&self) -> usize {
        rustix::io::ioctl_fionread(&self.stream).unwrap_or(0) as usize
    }

    /// Returns the memory that the buffers take. A large input buffer counts with the one that it has
    /// replaced, because the allocator keeps that memory and seldom finds another use for it.
    #[inline]
    pub fn get_capacity_bytes(&self) -> usize {
        let capacity = self.input.capacity();
        let replaced_bytes = if capacity >= MIN_LARGE_BYTES { capacity / 2 } else { 0 };
        capacity
            + replaced_bytes
            + self.backlog.get_capacity_bytes()
            + self.unsent.get_capacity_bytes()
            + self.tls.as_ref().map_or(0, TlsCodec::estimate_buffered_bytes)
    }

    /// Shrinks the input buffer to its content, if it is less than a quarter full.
    pub fn release_buffers(&mut self) {
        if self.get_input().len() * 4 < self.input.capacity() {
            self.input = self.get_input().to_vec();
            self.consumed_length = 0;
        }
    }

    /// Frees the memory that a burst left in an empty input buffer.
    pub fn shrink_buffers(&mut self) {
        if self.get_input().is_empty() {
            self.input.clear();
            self.input.shrink_to(RETAINED_BYTES);
            self.consumed_length = 0;
        }
    }
}

/// Sends TLS records from where they were encrypted, and buffers what the kernel does not take.
struct RecordWriter<'a>(&'a mut Socket);

impl Write for RecordWriter<'_> {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(record)])
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        let (socket, length) = (&mut *self.0, records.iter().map(|it| it.len()).sum());
        let mut sent_length = 0;
        if socket.get_unsent_length() == 0 && socket.is_writable {
            let message = MsgHdr::new().with_buffers(records);
            let flags = SendFlags::NOSIGNAL.bits() as i32;
            sent_length = ignore_blocking(SockRef::from(&socket.stream).sendmsg(&message, flags))?;
            socket.sent_count += sent_length as u64;
            socket.is_writable = sent_length == length;
        }
        for record in records {
            let skipped_length = sent_length.min(record.len());
            socket.unsent.push_bytes(&record[skipped_length..]);
            sent_length -= skipped_length;
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the number of bytes written. After a short write, a writable event follows.
fn write_once(mut stream: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    ignore_blocking(stream.write(bytes))
}

fn ignore_blocking(result: io::Result<usize>) -> io::Result<usize> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    use super::*;
    use crate::acceptor::{Acceptor, create_inbox};

    #[test]
    fn tls_records_keep_their_order_when_the_kernel_takes_only_a_part() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (wake_sender, wake_receiver) = std::sync::mpsc::channel();
        let (sender, inbox) = create_inbox(move || _ = wake_sender.send(()));
        let _acceptor = Acceptor::start(listener, vec![sender], 1, b"").unwrap();
        wake_receiver.recv().unwrap();
        let (mut socket, mut codec) = (inbox.pop_socket().unwrap(), TlsCodec::connect_link());
        SockRef::from(&socket.stream).set_send_buffer_size(100_000).unwrap();
        socket.start_tls(&TlsAcceptor::for_links().unwrap());
        client.set_read_timeout(Some(Duration::from_millis(10))).unwrap();
        let mut exchange_records = |socket: &mut Socket, plaintext: &mut Vec<u8>| {
            client.write_all(&codec.encrypt(&[]).unwrap()).unwrap();
            (socket.is_readable, socket.is_writable) = (true, true);
            socket.receive().and_then(|_| socket.flush()).unwrap();
            let mut records = vec![0; 1 << 16];
            let length = client.read(&mut records).unwrap_or(0);
            codec.decrypt(&records[..length], plaintext).unwrap();
        };
        let mut plaintext = Vec::new();
        while socket.get_tls().unwrap().get_channel_binding().is_none() {
            exchange_records(&mut socket, &mut plaintext);
        }

        let expected: Vec<u8> = (0..4_000_000).map(|index| (index % 251) as u8).collect();
        expected.chunks(300_001).for_each(|chunk| socket.send(chunk).unwrap());
        assert!(socket.get_unsent_length() > 0);
        for _ in 0..2000 {
            if plaintext.len() < expected.len() {
                exchange_records(&mut socket, &mut plaintext);
            }
        }
        assert!(plaintext == expected, "{} bytes have arrived", plaintext.len());
    }
}
