//! Moves frames between a [`Link`] and a non-blocking, edge-triggered socket.
//!
//! A frame normally takes one `send` and one `recv`, and its reply is received into the buffer from
//! which the tasks read it.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Write};
use std::mem;

use farleaf_fabric::handshake::ClockReading;
use farleaf_fabric::wire::{ClockNotice, LogTrailer, ReplyHeader, ReplyStatus};
use farleaf_fabric::{Link, Timestamp};

use super::server_clocks::ClockSample;
use super::stream::{Receipt, Stream};

/// The first read for a reply of unknown length, which is the answer to a control call.
const CONTROL_REPLY_CAPACITY: usize = 512;

/// The room for a usual trailer and a notice, which keeps the read of a reply short.
const TRAILER_CAPACITY: usize = 8 * LogTrailer::MIN_BYTES;

/// The frames of one connection that are partly sent or partly received.
#[derive(Default)]
pub(super) struct Framing {
    request: Vec<u8>,
    sent_length: usize,
    /// The send buffer of the socket was full, and no writable event has arrived since.
    pub(super) is_send_blocked: bool,
    reply: Vec<u8>,
    /// For each request without a reply, a time before it left.
    request_times: VecDeque<Timestamp>,
    /// That of the server's handshake.
    clock_id: u64,
    /// That of the last clock notice, until the driver takes it.
    pub(super) clock_sample: Option<ClockSample>,
}

impl Framing {
    /// Starts after a handshake that has given `clock_sample`.
    pub(super) fn new(clock_sample: Option<ClockSample>) -> Self {
        Self { clock_id: clock_sample.map_or(0, |it| it.reading.clock_id), ..Self::default() }
    }

    pub(super) fn send_requests(
        &mut self,
        stream: &mut Stream,
        link: &Link,
        now: Timestamp,
    ) -> io::Result<()> {
        while !self.is_send_blocked {
            if self.request.is_empty() {
                let Some(request) = link.is_frame_due().then(|| link.take_request()).flatten()
                else {
                    break;
                };
                (self.request, self.sent_length) = (request, 0);
                self.request_times.push_back(now);
                if let Some(tls) = &mut stream.tls {
                    tls.queue_plaintext(&self.request)?;
                    self.request.clear();
                    tls.write_records(&mut self.request)?;
                }
            }
            match stream.socket.write(&self.request[self.sent_length..]) {
                Ok(length) => self.sent_length += length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_send_blocked = true,
                Err(error) => return Err(error),
            }
            if self.sent_length == self.request.len() {
                link.recycle_request(mem::take(&mut self.request));
            }
        }
        Ok(())
    }

    /// Receives until the socket is empty. That is known without a further system call after a
    /// short read, or when no reply is outstanding. If `is_closing`, the end of the stream came with
    /// this event and causes no other, so reading continues up to it.
    pub(super) fn receive_replies(
        &mut self,
        stream: &mut Stream,
        link: &Link,
        is_closing: bool,
    ) -> io::Result<()> {
        while link.get_error().is_none() {
            let reply_length = self
                .get_reply_header()?
                .map(|header| ReplyHeader::BYTES + header.body_length)
                .or(link.get_expected_reply_length().map(|length| length + TRAILER_CAPACITY))
                .unwrap_or(CONTROL_REPLY_CAPACITY);
            if self.reply.capacity() == 0 {
                self.reply = link.take_reply_buffer(reply_length);
            }
            self.reply.reserve_exact(reply_length - self.reply.len());
            let receipt = stream.receive(&mut self.reply)?;
            if receipt == Receipt::Nothing {
                break;
            }
            self.deliver_complete_replies(link)?;
            if !self.reply.is_empty() {
                link.record_partial_reply();
            }
            let is_idle =
                || link.get_in_flight_count() == 0 && link.get_expected_reply_length().is_none();
            if !is_closing && (receipt == Receipt::Short || is_idle()) {
                break;
            }
        }
        Ok(())
    }

    fn deliver_complete_replies(&mut self, link: &Link) -> io::Result<()> {
        loop {
            self.remove_clock_notices();
            let Some(header) = self.get_reply_header()? else { return Ok(()) };
            let length = ReplyHeader::BYTES + header.body_length;
            if length > self.reply.len() {
                return Ok(());
            }
            if header.status != ReplyStatus::Notice {
                self.request_times.pop_front();
            }
            // A read can reach into the next reply only if several frames are in flight, or after a notice.
            let rest = self.reply.split_off(length);
            link.deliver_reply(mem::replace(&mut self.reply, rest));
        }
    }

    /// A clock notice is ahead of the reply to the oldest request, which the server had received when it read its clock.
    fn remove_clock_notices(&mut self) {
        while let Some(&requested_at) = self.request_times.front()
            && let Some(ClockNotice(time)) =
                self.reply.first_chunk().copied().and_then(ClockNotice::decode)
        {
            let reading = ClockReading { clock_id: self.clock_id, time };
            self.clock_sample = Some(ClockSample { reading, requested_at });
            self.reply.drain(..ClockNotice::BYTES);
        }
    }

    /// Returns the header of the current reply, once that header is complete.
    fn get_reply_header(&self) -> io::Result<Option<ReplyHeader>> {
        self.reply.first_chunk().map(ReplyHeader::decode).transpose().map_err(io::Error::other)
    }
}
