//! The execution of a frame in steps, between which other connections run.
//!
//! This produces every interleaving that the verbs allow. The simulator uses it, and so does a
//! server that forces torn reads.

use farleaf_fabric::wire::{
    MalformedFrame, PACKET_BYTES, ReplyHeader, RequestHeader, Verb, WORD_BYTES,
};
use farleaf_fabric::{Address, Timestamp};
use fastrand::Rng;

use crate::connection::{Connection, Request};
use crate::memory::Memory;

/// The result of [`Execution::step`].
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// A verb, or one packet of a long `WRITE`, has completed, and more follow.
    Advanced,
    /// Only some words of a `READ`, or of a packet of a `WRITE`, were copied.
    Torn,
    /// The frame has completed or was rejected whole. This is its reply, header included.
    Finished(Vec<u8>),
    /// The lease ended in the middle of the frame. A rejection would claim that no verb ran, so
    /// there is no reply, and the driver closes the connection.
    Interrupted,
}

/// A frame that executes one step at a time. Its connection executes nothing else until the last
/// step. To cut the frame, call [`Connection::close`] between two steps.
pub struct Execution {
    request: Request,
    frame: Vec<u8>,
    /// Offset in `frame` of the current verb.
    verb_start: usize,
    /// Offset of the current packet in the data of the current `WRITE`.
    packet_start: usize,
    /// Whether that packet is torn. The start of a snapshot stores its other words.
    is_packet_torn: bool,
    /// For each word that a torn `READ` has not loaded yet, its address and its offset in `reply`.
    unloaded_words: Vec<(Address, usize)>,
    /// Empty before the first step.
    reply: Vec<u8>,
}

impl Execution {
    /// Validates `frame`, header included. Nothing runs yet.
    pub fn new(memory: &Memory, frame: Vec<u8>) -> Result<Self, MalformedFrame> {
        Ok(Self {
            request: Request::parse_exact(memory, &frame)?,
            frame,
            verb_start: RequestHeader::BYTES,
            packet_start: 0,
            is_packet_torn: false,
            unloaded_words: Vec::new(),
            reply: Vec::new(),
        })
    }

    /// Returns the verb that the next step starts or continues. A control call and an empty frame
    /// have none.
    pub fn get_next_verb(&self) -> Option<Verb<'_>> {
        Verb::decode(&mut &self.frame[self.verb_start..self.request.body_end])
            .ok()
            .filter(|_| self.request.call.is_none())
    }

    /// See [`Request::is_suspended`].
    pub fn is_suspended(&self, memory: &Memory, now: Timestamp) -> bool {
        self.request.is_suspended(memory, now)
    }

    /// Executes one verb, one packet of a `WRITE`, or a control call.
    ///
    /// With `tearing`, a step of a `READ` or `WRITE` copies a random, non-empty subset of the
    /// remaining words. Without it, the step copies all of them.
    pub fn step(
        &mut self,
        connection: &mut Connection,
        now: Timestamp,
        tearing: Option<&mut Rng>,
    ) -> Step {
        connection.renew_lease(now);
        let lease = connection.lease.clone().filter(|_| self.get_next_verb().is_some());
        let access = lease.as_ref().map(|lease| lease.lock_access());
        let Some(mut access) = access.filter(|access| access.is_live) else {
            if !self.reply.is_empty() {
                return Step::Interrupted;
            }
            connection.execute(&self.request, &self.frame, now, &mut self.reply);
            return Step::Finished(std::mem::take(&mut self.reply));
        };
        if self.reply.is_empty() {
            connection.log_peer_positions(&self.request, &self.frame);
            self.reply.resize(ReplyHeader::BYTES, 0);
        }

        let Connection { memory, dependencies, .. } = connection;
        let mut rest = &self.frame[self.verb_start..self.request.body_end];
        match Verb::decode(&mut rest).expect("the frame has another verb") {
            Verb::Write { address, data } => {
                let packet_end = data.len().min(self.packet_start + PACKET_BYTES);
                let address = address.add_offset(self.packet_start as u64);
                let packet = &data[self.packet_start..packet_end];
                let unstored_words = &mut access.unstored_words;
                if !self.is_packet_torn && (tearing.is_none() || packet.len() <= WORD_BYTES) {
                    let verb = Verb::Write { address, data: packet };
                    memory.execute_verbs(dependencies, [verb], &mut self.reply);
                } else {
                    if !self.is_packet_torn {
                        let words = packet.as_chunks().0.iter().copied().map(u64::from_le_bytes);
                        unstored_words.extend(iterate_addresses(address).zip(words));
                        memory.log_unstored_words(unstored_words);
                    }
                    memory
                        .store_scattered_words(dependencies, take_subset(unstored_words, tearing));
                    self.is_packet_torn = !unstored_words.is_empty();
                    if self.is_packet_torn {
                        return Step::Torn;
                    }
                }
                self.packet_start = if packet_end < data.len() { packet_end } else { 0 };
                if self.packet_start > 0 {
                    return Step::Advanced;
                }
            }
            Verb::Read { address, length }
                if tearing.is_some() || !self.unloaded_words.is_empty() =>
            {
                if self.unloaded_words.is_empty() {
                    let offsets = (self.reply.len()..self.reply.len() + length).step_by(WORD_BYTES);
                    self.unloaded_words.extend(iterate_addresses(address).zip(offsets));
                    self.reply.resize(self.reply.len() + length, 0);
                }
                let mut word = Vec::new();
                for (address, offset) in take_subset(&mut self.unloaded_words, tearing) {
                    memory.execute_verb(Verb::Read { address, length: WORD_BYTES }, &mut word);
                    self.reply[offset..][..WORD_BYTES].copy_from_slice(&word);
                    word.clear();
                }
                if !self.unloaded_words.is_empty() {
                    return Step::Torn;
                }
                if let Some(log) = memory.get_log() {
                    dependencies.add_result(
                        log,
                        address,
                        self.reply.len() - length..self.reply.len(),
                    );
                }
            }
            verb => memory.execute_verbs(dependencies, [verb], &mut self.reply),
        }
        self.verb_start = self.request.body_end - rest.len();
        if !rest.is_empty() {
            return Step::Advanced;
        }
        connection.finish_reply(&mut self.reply, 0, false);
        Step::Finished(std::mem::take(&mut self.reply))
    }
}

fn iterate_addresses(first: Address) -> impl Iterator<Item = Address> {
    (0..).map(move |index| first.add_offset(index * WORD_BYTES as u64))
}

/// Removes all of `words`, or with `tearing` a random, non-empty subset.
fn take_subset<'a, T>(words: &'a mut Vec<T>, tearing: Option<&mut Rng>) -> std::vec::Drain<'a, T> {
    let Some(random) = tearing.filter(|_| words.len() > 1) else { return words.drain(..) };
    // A scattered subset almost always fails a checksum. A prefix or a suffix also produces a mix
    // of intact old and intact new blocks.
    match random.u8(..3) {
        0 => random.shuffle(words),
        1 => words.reverse(),
        _ => {}
    }
    words.drain(random.usize(..words.len())..)
}
