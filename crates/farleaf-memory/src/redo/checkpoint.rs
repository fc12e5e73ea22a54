//! Captures the state of a server while it runs, and rebuilds a server from that state and the log.
//!
//! A checkpoint is *fuzzy*: its control state is exact at its position, but its bytes of the regions may
//! be newer or torn. The replay repairs them, provided that the log was durable up to each copy
//! before that copy was written.

use std::sync::atomic::Ordering::Relaxed;

use farleaf_fabric::control::Start;
use farleaf_fabric::wire::{
    MAX_BODY_BYTES, MAX_LOG_POSITIONS, METADATA_REGION_BYTES, SAVED_SCRATCH_BYTES, WORD_BYTES,
};
use farleaf_fabric::{Address, Region, SeededBug};

use super::pages::{DirtyPages, PAGE_BYTES};
use super::peer_positions::PeerPositions;
use super::record::MAX_CONTROL_RECORD_BYTES;
use super::{ControlRecord, MalformedLog, Record, RedoLog};
use crate::memory::{Memory, MemoryOptions};
use crate::words::{load_words, store_words};

/// The start of a checkpoint.
///
/// The driver copies `dirty_pages` with [`Memory::copy_data`]. Before it writes any copy, or clears
/// the pages, or commits `state`, the [`RedoLog::get_end_position`] after that copy must be durable.
/// A driver that abandons a checkpoint must exit, since the next one does not list these pages.
pub struct Checkpoint {
    /// A replay starts here.
    pub position: u64,
    /// Everything but the data region, for [`Replay::new`].
    pub state: Vec<u8>,
    /// The pages that have changed since the start of the previous checkpoint.
    pub dirty_pages: DirtyPages,
}

impl MemoryOptions {
    /// Returns the most bytes by which a server with `thread_count` event loops can append beyond
    /// [`RedoLog::set_position_limit`]: a frame of each thread, and the end of every lease.
    pub fn get_max_log_overrun(&self, thread_count: usize) -> u64 {
        let frame_bytes =
            MAX_BODY_BYTES as u64 + MAX_LOG_POSITIONS as u64 * MAX_CONTROL_RECORD_BYTES;
        thread_count as u64 * frame_bytes
            + (u64::from(self.scratch_slot_count) + 2) * MAX_CONTROL_RECORD_BYTES
    }
}

impl Memory {
    /// Gives this new server a log that starts at position 0. The server is empty or has loaded an image.
    /// Its first checkpoint lists every page that is not zero, and must be durable before it serves.
    pub fn start_log(&self) -> &RedoLog {
        let dirty_pages = match self.get_previous_start() {
            Some(_) => self.list_nonzero_pages(),
            None => DirtyPages::new(self.get_options().capacity_bytes, true),
        };
        self.attach_log(RedoLog::new(0, dirty_pages, PeerPositions::default()))
    }

    /// Begins a checkpoint. Without a log it lists every page that is not zero, and no verb may run.
    pub fn begin_checkpoint(&self) -> Checkpoint {
        let mut dirty_pages = DirtyPages::new(self.get_options().capacity_bytes, false);
        let (records, position) = self.list_control_records(|| match self.get_log() {
            Some(log) => {
                let mut tail = log.lock_tail();
                std::mem::swap(&mut dirty_pages, &mut tail.dirty_pages);
                tail.position
            }
            None => {
                dirty_pages = self.list_nonzero_pages();
                0
            }
        });
        let mut state = Vec::new();
        let peer_positions =
            self.list_peer_positions().into_iter().map(ControlRecord::PeerPosition);
        for record in records.iter().copied().chain(peer_positions) {
            Record::Control(record).encode(&mut state);
        }
        let slot_bytes = u64::from(self.get_options().scratch_slot_bytes);
        let bug = SeededBug("checkpoint-without-lock-lists");
        for record in records {
            if let ControlRecord::Open { slot, .. } = record
                && !self.get_log().is_some_and(|log| log.has_bug(bug))
            {
                let start =
                    Address { region: Region::Scratch, offset: u64::from(slot) * slot_bytes };
                self.encode_extent(start, SAVED_SCRATCH_BYTES.min(slot_bytes), &mut state);
            }
        }
        let metadata = Address { region: Region::Metadata, offset: 0 };
        self.encode_extent(metadata, METADATA_REGION_BYTES, &mut state);
        Checkpoint { position, state, dirty_pages }
    }

    /// Appends `length` bytes at `offset` of the data region to `output`, or those up to its end.
    pub fn copy_data(&self, offset: u64, length: usize, output: &mut Vec<u8>) {
        let length = length.min((self.get_options().capacity_bytes - offset) as usize);
        load_words(
            self.get_validated_words(Address { region: Region::Data, offset }, length),
            output,
        );
    }

    /// Stores `data` of a checkpoint at `offset` of the data region, before the first
    /// [`Replay::apply_block`]. Several threads may call it.
    pub fn restore_data(&self, offset: u64, data: &[u8]) -> Result<(), MalformedLog> {
        self.store_record(Address { region: Region::Data, offset }, data)
    }

    fn store_record(&self, address: Address, data: &[u8]) -> Result<(), MalformedLog> {
        let words = self.get_words(address, data.len());
        store_words(words.ok_or(MalformedLog("an address is outside its region"))?, data);
        Ok(())
    }

    /// Appends a record for each page of the extent, up to its last word that is not zero.
    fn encode_extent(&self, start: Address, length: u64, output: &mut Vec<u8>) {
        let pages =
            self.get_validated_words(start, length as usize).chunks(PAGE_BYTES / WORD_BYTES);
        let mut data = Vec::new();
        for (index, words) in pages.enumerate() {
            if let Some(last_index) = words.iter().rposition(|word| word.load(Relaxed) != 0) {
                data.clear();
                load_words(&words[..=last_index], &mut data);
                let address = start.add_offset((index * PAGE_BYTES) as u64);
                Record::Store { address, data: &data }.encode(output);
            }
        }
    }

    fn list_nonzero_pages(&self) -> DirtyPages {
        let capacity_bytes = self.get_options().capacity_bytes;
        let start = Address { region: Region::Data, offset: 0 };
        let words = self.get_validated_words(start, capacity_bytes as usize);
        let mut pages = DirtyPages::new(capacity_bytes, true);
        for (page_index, words) in words.chunks(PAGE_BYTES / WORD_BYTES).enumerate() {
            if words.iter().any(|word| word.load(Relaxed) != 0) {
                pages.mark_page(page_index);
            }
        }
        pages
    }
}

/// Rebuilds a new server from a checkpoint and the log that follows it. After an error the server is
/// unusable.
pub struct Replay<'a> {
    memory: &'a Memory,
    position: u64,
    dirty_pages: DirtyPages,
    peer_positions: PeerPositions,
}

impl<'a> Replay<'a> {
    /// Gives `memory` the `state` of the [`Checkpoint`] at `position`. Its pages are restored with
    /// [`Memory::restore_data`], before or after this call.
    pub fn new(memory: &'a Memory, position: u64, state: &[u8]) -> Result<Self, MalformedLog> {
        let dirty_pages = DirtyPages::new(memory.get_options().capacity_bytes, false);
        let mut replay =
            Self { memory, position, dirty_pages, peer_positions: PeerPositions::default() };
        let mut records = state;
        // This record gives the incarnation, and must not zero the pages.
        let Record::Control(ControlRecord::Reset(incarnation)) = Record::decode(&mut records)?
        else {
            return Err(MalformedLog("a checkpoint has no incarnation"));
        };
        memory.replay_incarnation(incarnation);
        replay.apply_records(records)?;
        Ok(replay)
    }

    /// Applies the `block` that [`RedoLog::take_block`] has returned at `start_position`. Blocks come in
    /// order. Records before the position of the checkpoint are skipped.
    pub fn apply_block(&mut self, start_position: u64, block: &[u8]) -> Result<(), MalformedLog> {
        let skipped_length = self.position.checked_sub(start_position);
        let skipped_length = skipped_length.ok_or(MalformedLog("a block is missing"))?;
        let records = block.get(skipped_length as usize..).unwrap_or_default();
        self.position += records.len() as u64;
        self.apply_records(records)
    }

    /// Returns the position after the last applied record.
    pub fn get_position(&self) -> u64 {
        self.position
    }

    /// Returns the pages that the applied records have changed. An interrupted checkpoint can have
    /// written only those.
    pub fn get_dirty_pages(&self) -> &DirtyPages {
        &self.dirty_pages
    }

    /// Gives the server a log that continues the applied one, which must be durable. The log has the
    /// record of this start, and the next checkpoint lists the replayed pages too.
    pub fn finish(self) -> &'a RedoLog {
        let start = Start { id: self.memory.get_start_id(), position: self.position };
        let log = RedoLog::new(self.position, self.dirty_pages, self.peer_positions);
        let log = self.memory.attach_log(log);
        self.memory.resume(start);
        log
    }

    /// Ends the replay of a server that gets no log.
    pub fn finish_without_log(self) {
        self.memory.resume(Start { id: self.memory.get_start_id(), position: self.position });
    }

    fn apply_records(&mut self, mut records: &[u8]) -> Result<(), MalformedLog> {
        while !records.is_empty() {
            let record = Record::decode(&mut records)?;
            match record {
                Record::Store { address, data } => self.memory.store_record(address, data)?,
                Record::Control(ControlRecord::PeerPosition(position)) => {
                    self.peer_positions.raise_position(position);
                }
                Record::Control(record) => self.memory.replay_control(record)?,
            }
            self.dirty_pages.mark_record(record);
        }
        Ok(())
    }
}
