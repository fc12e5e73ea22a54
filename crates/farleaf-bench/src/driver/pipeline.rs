//! Pipelined RESP2 connections, for both Farleaf and Valkey.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use farleaf::{Completion, Entries, Request, transport};
use mio::net::TcpStream;
use mio::{Interest, Token};

use super::Driver;
use crate::counters::Counters;

const READ_BYTES: usize = 64 << 10;
/// Replies are decoded about this many at a time, so that their results are checked in the processor's cache.
const REPLIES_PER_GROUP: usize = 16;

/// One element of a reply. The elements of an array follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Element<'a> {
    Status,
    Error(&'a [u8]),
    Integer(u64),
    Bulk(&'a [u8]),
    Null,
    Array(usize),
}

/// Why a reply was not decoded.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum DecodeError {
    Incomplete,
    Unexpected,
}

/// The received bytes that are not decoded yet.
pub(super) struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub(super) fn read_element(&mut self) -> Result<Element<'a>, DecodeError> {
        let line_length = self.0.iter().position(|&byte| byte == b'\n');
        let (line, rest) = self.0.split_at(line_length.ok_or(DecodeError::Incomplete)? + 1);
        self.0 = rest;
        let [marker, text @ .., b'\r', b'\n'] = line else { return Err(DecodeError::Unexpected) };
        let add_digit = |number: u64, digit: &u8| {
            number.checked_mul(10)?.checked_add(char::from(*digit).to_digit(10)?.into())
        };
        let parse_number = || text.iter().try_fold(0, add_digit).ok_or(DecodeError::Unexpected);
        Ok(match marker {
            b'$' | b'*' if text == b"-1" => Element::Null,
            b'$' => Element::Bulk(self.take_bulk(rest, parse_number()? as usize)?),
            b'*' => Element::Array(parse_number()? as usize),
            b':' => Element::Integer(parse_number()?),
            b'+' => Element::Status,
            b'-' => Element::Error(text),
            _ => return Err(DecodeError::Unexpected),
        })
    }

    #[inline(always)]
    pub(super) fn read_bulk(&mut self) -> Result<&'a [u8], DecodeError> {
        // A page has two short lengths per entry.
        let (length, rest) = match self.0 {
            [b'$', tens @ b'0'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n', rest @ ..] => {
                (10 * (tens - b'0') + (ones - b'0'), rest)
            }
            [b'$', ones @ b'0'..=b'9', b'\r', b'\n', rest @ ..] => (ones - b'0', rest),
            _ => {
                let Element::Bulk(bytes) = self.read_element()? else {
                    return Err(DecodeError::Unexpected);
                };
                return Ok(bytes);
            }
        };
        self.take_bulk(rest, length.into())
    }

    /// Appends a key and its value to `entries`, and the next ones while they have the same lengths, up to
    /// `max_count` entries in all. Their positions are then known before their headers are parsed.
    pub(super) fn read_uniform_entries(
        &mut self,
        max_count: usize,
        entries: &mut Entries,
    ) -> Result<(), DecodeError> {
        let input = self.0;
        let (key, key_end) = (self.read_bulk()?, input.len() - self.0.len());
        let (value, stride) = (self.read_bulk()?, input.len() - self.0.len());
        entries.push(key, value);
        // Four bytes of a header determine a length below 100.
        if key.len().max(value.len()) < 100 {
            let get_header = |bulk: &[u8]| bulk.first_chunk().copied().map(u32::from_ne_bytes);
            let get_headers = |entry: &[u8]| (get_header(entry), get_header(&entry[key_end..]));
            let (expected, first_count) = (get_headers(input), entries.len());
            let later_entries = self.0.chunks_exact(stride).take(max_count - first_count);
            for entry in later_entries.take_while(|entry| get_headers(entry) == expected) {
                let get_bulk = |end: usize, length: usize| &entry[end - 2 - length..end - 2];
                entries.push(get_bulk(key_end, key.len()), get_bulk(stride, value.len()));
            }
            self.0 = &self.0[stride * (entries.len() - first_count)..];
        }
        Ok(())
    }

    /// Consumes the input up to the end of the `length` bytes and the CRLF that start `rest`.
    #[inline(always)]
    fn take_bulk(&mut self, rest: &'a [u8], length: usize) -> Result<&'a [u8], DecodeError> {
        self.0 = rest.get(length.saturating_add(2)..).ok_or(DecodeError::Incomplete)?;
        Ok(&rest[..length])
    }
}

/// Commands that are not sent yet, and the expected reply of every command that has none.
pub(super) struct Queue<E> {
    bytes: Vec<u8>,
    expected: VecDeque<E>,
}

impl<E> Queue<E> {
    /// Returns the number of commands that have no reply yet.
    pub(super) fn get_pending_count(&self) -> usize {
        self.expected.len()
    }

    /// Returns whether a command has been appended since the last batch was sent.
    #[inline(always)]
    pub(super) fn has_unsent(&self) -> bool {
        !self.bytes.is_empty()
    }

    /// Appends a command, each of whose arguments is the concatenation of its parts.
    #[inline(always)]
    pub(super) fn push_command(&mut self, arguments: &[&[&[u8]]], expected: E) {
        self.push_header(b'*', arguments.len());
        for parts in arguments {
            self.push_header(b'$', parts.iter().map(|part| part.len()).sum());
            parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
            self.bytes.extend_from_slice(b"\r\n");
        }
        self.expected.push_back(expected);
    }

    #[inline(always)]
    fn push_header(&mut self, marker: u8, length: usize) {
        let (tens, ones) = (b'0' + (length / 10 % 10) as u8, b'0' + (length % 10) as u8);
        match length {
            ..10 => self.bytes.extend_from_slice(&[marker, ones, b'\r', b'\n']),
            10..100 => self.bytes.extend_from_slice(&[marker, tens, ones, b'\r', b'\n']),
            _ => self.push_long_header(marker, length),
        }
    }

    fn push_long_header(&mut self, marker: u8, length: usize) {
        self.bytes.push(marker);
        self.bytes.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
        self.bytes.extend_from_slice(b"\r\n");
    }
}

/// The commands of one kind of server.
pub(super) trait Dialect {
    /// What is needed to decode the reply of one command.
    type Expected;
    /// Commands accumulate while a connection has this many batches in flight.
    const MAX_BATCHES: usize;

    /// Appends the commands of `request` to `queues`, of which each connection has one.
    fn encode_request(&mut self, tag: u64, request: Request, queues: &mut [Queue<Self::Expected>]);

    /// Appends the commands that end a batch of the connection with `index`.
    fn finish_batch(&mut self, _index: usize, _queue: &mut Queue<Self::Expected>) {}

    /// Decodes one reply of the connection with `index`. It changes nothing if that is incomplete.
    fn decode_reply(
        &mut self,
        index: usize,
        expected: &Self::Expected,
        reader: &mut Reader<'_>,
        completions: &mut VecDeque<Completion>,
    ) -> Result<(), DecodeError>;
}

struct Connection {
    stream: TcpStream,
    output: VecDeque<u8>,
    input: Vec<u8>,
    /// The part of `input` that has been received and not decoded.
    undecoded: Range<usize>,
    /// The number of missing replies of each batch in flight.
    batches: VecDeque<usize>,
}

pub(super) struct PipelineDriver<D: Dialect> {
    dialect: D,
    /// It has no links, and serves as an event loop with sub-millisecond timeouts.
    event_loop: transport::Driver,
    /// Replies end no wait before this. A wake-up costs as much CPU time as several commands.
    batch_interval: Duration,
    connections: Vec<Connection>,
    queues: Vec<Queue<D::Expected>>,
    /// The connections that may have a complete reply.
    receivers: Vec<usize>,
    completions: VecDeque<Completion>,
    /// A reply that could not be decoded, which fails the next poll.
    error: Option<anyhow::Error>,
    sent_bytes: u64,
    received_bytes: u64,
}

impl<D: Dialect> PipelineDriver<D> {
    pub(super) fn connect<'a>(
        dialect: D,
        addresses: impl Iterator<Item = &'a str>,
        batch_interval: Duration,
    ) -> Result<Self> {
        let event_loop = transport::Driver::new(None)?;
        let (mut connections, mut queues) = (Vec::new(), Vec::new());
        for (index, address) in addresses.enumerate() {
            let stream = std::net::TcpStream::connect(address)
                .with_context(|| format!("cannot connect to {address}"))?;
            stream.set_nodelay(true)?;
            stream.set_nonblocking(true)?;
            let mut stream = TcpStream::from_std(stream);
            let interest = Interest::READABLE | Interest::WRITABLE;
            event_loop.get_registry().register(&mut stream, Token(index), interest)?;
            let (output, input, batches) = Default::default();
            connections.push(Connection { stream, output, input, undecoded: 0..0, batches });
            queues.push(Queue { bytes: Vec::new(), expected: VecDeque::new() });
        }
        let completions = VecDeque::new();
        Ok(Self {
            dialect,
            event_loop,
            batch_interval,
            connections,
            queues,
            receivers: Vec::new(),
            completions,
            error: None,
            sent_bytes: 0,
            received_bytes: 0,
        })
    }

    fn send_batch(&mut self, index: usize) -> io::Result<()> {
        let (connection, queue) = (&mut self.connections[index], &mut self.queues[index]);
        if !queue.bytes.is_empty() && connection.batches.len() < D::MAX_BATCHES {
            self.dialect.finish_batch(index, queue);
            let reply_count = queue.expected.len() - connection.batches.iter().sum::<usize>();
            connection.batches.push_back(reply_count);
            if connection.output.is_empty() {
                // Exchanging the buffers saves a copy.
                let unused =
                    mem::replace(&mut connection.output, mem::take(&mut queue.bytes).into());
                queue.bytes = unused.into();
            } else {
                connection.output.extend(&queue.bytes);
            }
            queue.bytes.clear();
        }
        while !connection.output.is_empty() {
            match connection.stream.write(connection.output.as_slices().0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                result => self.sent_bytes += connection.output.drain(..result?).len() as u64,
            }
        }
        Ok(())
    }

    fn receive_bytes(&mut self, index: usize) -> Result<()> {
        let Connection { stream, input, undecoded, .. } = &mut self.connections[index];
        input.copy_within(undecoded.clone(), 0);
        *undecoded = 0..undecoded.len();
        loop {
            input.resize(input.len().max(undecoded.end + READ_BYTES), 0);
            let byte_count = match stream.read(&mut input[undecoded.end..]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            ensure!(byte_count > 0, "the RESP server closed the connection");
            undecoded.end += byte_count;
            self.received_bytes += byte_count as u64;
            if undecoded.end < input.len() {
                return Ok(());
            }
        }
    }

    /// Decodes the next group of replies of the connection with `index`. Returns whether more may be complete.
    fn decode_replies(&mut self, index: usize) -> bool {
        let (connection, queue) = (&mut self.connections[index], &mut self.queues[index]);
        while let Some((expected, missing_count)) =
            queue.expected.front().zip(connection.batches.front_mut())
        {
            if self.completions.len() >= REPLIES_PER_GROUP {
                return true;
            }
            let rest = &connection.input[connection.undecoded.clone()];
            let mut reader = Reader(rest);
            match self.dialect.decode_reply(index, expected, &mut reader, &mut self.completions) {
                Ok(()) => connection.undecoded.start += rest.len() - reader.0.len(),
                Err(DecodeError::Incomplete) => break,
                Err(DecodeError::Unexpected) => {
                    let start = rest[..rest.len().min(200)].escape_ascii();
                    self.error = Some(anyhow!("unexpected RESP reply: {start}"));
                    break;
                }
            }
            queue.expected.pop_front();
            *missing_count -= 1;
            connection.batches.pop_front_if(|missing_count| *missing_count == 0);
        }
        false
    }
}

impl<D: Dialect> Driver for PipelineDriver<D> {
    fn submit(&mut self, tag: u64, request: Request) {
        self.dialect.encode_request(tag, request, &mut self.queues);
    }

    fn poll(&mut self, timeout: Duration) -> Result<()> {
        self.error.take().map_or(Ok(()), Err)?;
        (0..self.connections.len()).try_for_each(|index| self.send_batch(index))?;
        let sleep_duration = timeout.min(self.batch_interval);
        std::thread::sleep(sleep_duration);
        self.event_loop.run_turn(Some(timeout - sleep_duration), |_| false)?;
        let readable = self.event_loop.get_user_events().filter(|event| event.is_readable());
        for Token(index) in readable.map(mio::event::Event::token).collect::<Vec<_>>() {
            self.receive_bytes(index)?;
            self.receivers.push(index);
        }
        Ok(())
    }

    fn pop_completion(&mut self) -> Option<Completion> {
        while self.completions.is_empty() {
            if !self.decode_replies(*self.receivers.last()?) {
                self.receivers.pop();
            }
        }
        self.completions.pop_front()
    }

    fn get_counters(&self) -> Counters {
        let counters = [("sent_bytes", self.sent_bytes), ("received_bytes", self.received_bytes)];
        counters.map(|(name, count)| (name.to_owned(), count)).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_of_entries_ends_at_other_lengths_and_at_its_count() {
        let lengths = [(1, 20), (1, 20), (1, 20), (1, 20), (1, 21), (2, 20), (0, 100), (0, 1000)];
        let mut input = String::new();
        for length in lengths.iter().flat_map(|&(first, second)| [first, second]) {
            input += &format!("${length}\r\n{}\r\n", "x".repeat(length));
        }
        let (mut reader, mut entries) = (Reader(input.as_bytes()), Entries::default());
        for (max_count, expected_count) in [(3, 3), (8, 4), (8, 5), (8, 6), (8, 7), (8, 8)] {
            reader.read_uniform_entries(max_count, &mut entries).unwrap();
            assert_eq!(entries.len(), expected_count);
        }
        for ((key, value), (key_length, value_length)) in entries.iter().zip(lengths) {
            assert_eq!([key, value], [key_length, value_length].map(|it| vec![b'x'; it]));
        }
    }

    #[test]
    fn every_prefix_of_an_element_is_incomplete() {
        let cases: [(&[u8], _); 6] = [
            (b"$4\r\na\r\nb\r\n", Element::Bulk(b"a\r\nb")),
            (b"$-1\r\n", Element::Null),
            (b"*12\r\n", Element::Array(12)),
            (b":7\r\n", Element::Integer(7)),
            (b"+OK\r\n", Element::Status),
            (b"-OOM full\r\n", Element::Error(b"OOM full")),
        ];
        for (bytes, expected) in cases {
            assert_eq!(Reader(bytes).read_element(), Ok(expected));
            for length in 0..bytes.len() {
                assert_eq!(Reader(&bytes[..length]).read_element(), Err(DecodeError::Incomplete));
            }
        }
        assert_eq!(Reader(b"$x\r\n").read_element(), Err(DecodeError::Unexpected));
    }
}
