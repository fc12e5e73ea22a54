//! A server on a [`Disk`], whose verbs, log writes and checkpoints interleave in one thread by a seed.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use farleaf_fabric::control::Call;
use farleaf_fabric::wire::Verb;
use farleaf_fabric::{Address, Epoch, Incarnation, Region, Timestamp};
use fastrand::Rng;

use super::disk::Disk;
use crate::memory::{Memory, MemoryOptions};
use crate::redo::{Dependencies, PAGE_BYTES, Recorder};
use crate::storage::checkpointer::{Checkpointer, Pacer};
use crate::storage::error::ImageError;
use crate::storage::image::{Image, ImagePlan};
use crate::storage::log_ring::LogRing;
use crate::storage::root::Layout;
use crate::storage::startup::open_image;
use crate::words::load_words;

/// The sizes of `tests/memory/image-2`.
pub(super) const OPTIONS: MemoryOptions = MemoryOptions {
    max_level: farleaf_fabric::FormatLevel::LATEST,
    zone: None,
    snapshot_bytes: None,
    capacity_bytes: 4 << 20,
    scratch_slot_count: 4,
    scratch_slot_bytes: 10_000,
    lease_timeout: Duration::from_secs(1),
};
pub(super) const LOG_BYTES: u64 = 1 << 20;
/// The bytes of the metadata region that the tests change.
const METADATA_BYTES: usize = 64 << 10;

/// What a client can read.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Snapshot {
    pub(super) epoch: Epoch,
    /// The data and the metadata region.
    regions: [Vec<u8>; 2],
}

impl Snapshot {
    pub(super) fn read(memory: &Memory) -> Self {
        let extents =
            [(Region::Data, OPTIONS.capacity_bytes as usize), (Region::Metadata, METADATA_BYTES)];
        let read_region = |(region, length)| {
            let mut bytes = Vec::new();
            load_words(
                memory.get_validated_words(Address { region, offset: 0 }, length),
                &mut bytes,
            );
            bytes
        };
        Self { epoch: memory.get_info().epoch, regions: extents.map(read_region) }
    }

    pub(super) fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Write(address, data) => self.regions[address.region as usize]
                [address.offset as usize..][..data.len()]
                .copy_from_slice(data),
            Change::RaiseEpoch => self.epoch.0 += 1,
            Change::Reset => {
                self.epoch = Epoch(0);
                self.regions.iter_mut().for_each(|bytes| bytes.fill(0));
            }
        }
    }
}

pub(super) enum Change {
    Write(Address, Vec<u8>),
    RaiseEpoch,
    Reset,
}

/// The clients and the log writer.
pub(super) struct Workload {
    pub(super) memory: Arc<Memory>,
    pub(super) ring: LogRing,
    head_offset: u64,
    random: Rng,
    /// The state after the confirmed changes.
    pub(super) confirmed: Snapshot,
    pub(super) unconfirmed_changes: Vec<Change>,
    /// A seeded bug: a checkpoint does not wait for the log.
    pub(super) skips_log_wait: bool,
}

impl Workload {
    pub(super) fn run_change(&mut self, change: Change) {
        let (memory, info) = (&*self.memory, self.memory.get_info());
        let (incarnation, epoch) = (info.incarnation, info.epoch);
        let run_call = |call| _ = memory.execute_call(&call, &mut None, Timestamp(0)).unwrap();
        match change {
            Change::Write(address, ref data) => {
                Recorder::new(memory, memory.get_log().unwrap(), &mut Dependencies::default())
                    .execute_verb(Verb::Write { address, data }, &mut Vec::new());
            }
            Change::RaiseEpoch => {
                run_call(Call::RaiseEpoch { incarnation, epoch: Epoch(epoch.0 + 1) })
            }
            Change::Reset => run_call(Call::Reset { incarnation, epoch }),
        }
        self.unconfirmed_changes.push(change);
    }

    pub(super) fn write_random_bytes(&mut self, region: Region, offset: usize, length: usize) {
        let mut data = vec![0; length];
        self.random.fill(&mut data);
        self.run_change(Change::Write(Address { region, offset: offset as u64 }, data));
    }

    /// Changes a word in each of the first `page_count` pages.
    pub(super) fn change_pages(&mut self, page_count: usize) {
        for index in 0..page_count {
            let offset = index * PAGE_BYTES + self.random.usize(..PAGE_BYTES / 8) * 8;
            self.write_random_bytes(Region::Data, offset, 8);
        }
    }

    pub(super) fn run_random_change(&mut self) {
        let length = self.random.usize(1..1200) * 8;
        let mut get_offset = |region_bytes| self.random.usize(..=(region_bytes - length) / 8) * 8;
        let (data_offset, metadata_offset) =
            (get_offset(OPTIONS.capacity_bytes as usize), get_offset(METADATA_BYTES));
        match self.random.u32(..200) {
            0 => self.run_change(Change::Reset),
            1..5 => self.change_pages(OPTIONS.capacity_bytes as usize / PAGE_BYTES),
            5..15 => self.run_change(Change::RaiseEpoch),
            15..30 => self.write_random_bytes(Region::Metadata, metadata_offset, length),
            _ => self.write_random_bytes(Region::Data, data_offset, length),
        }
    }

    pub(super) fn write_log(&mut self) -> io::Result<()> {
        let mut records = Vec::new();
        if !self.memory.get_log().unwrap().take_block(&mut records, Duration::ZERO).is_empty() {
            self.ring.append_block(&records, self.head_offset)?;
        }
        self.unconfirmed_changes.drain(..).for_each(|change| self.confirmed.apply_change(&change));
        Ok(())
    }

    fn get_used_bytes(&self) -> u64 {
        self.ring.tail.offset - self.head_offset
    }

    /// Runs a few changes unless the ring is nearly full, and perhaps writes the log.
    fn run_step(&mut self) -> io::Result<()> {
        if self.get_used_bytes() < LOG_BYTES * 3 / 4 && self.unconfirmed_changes.len() < 20 {
            (0..self.random.usize(..4)).for_each(|_| self.run_random_change());
        }
        if self.random.bool() { self.write_log() } else { Ok(()) }
    }
}

impl Pacer for Workload {
    fn wait_for_turn(&mut self, _: f64) -> io::Result<()> {
        self.run_step()
    }

    fn wait_for_log(&mut self) -> io::Result<u64> {
        if !self.skips_log_wait {
            self.write_log()?;
        }
        Ok(self.ring.tail.position)
    }
}

pub(super) struct Server {
    pub(super) workload: Workload,
    pub(super) checkpointer: Checkpointer,
}

impl Server {
    /// The image has the fewest slots that it can, so a checkpoint of many pages needs several commits.
    pub(super) fn start(disk: &Disk, random: &mut Rng) -> Result<Self, ImageError> {
        let plan =
            ImagePlan { layout: Layout::new(&OPTIONS, LOG_BYTES, random.u64(..)), slot_count: 0 };
        let incarnation = Incarnation(random.u64(1..));
        let (memory, Image { ring, checkpointer }) =
            open_image(disk, plan, || Memory::new(OPTIONS, incarnation))?;
        let workload = Workload {
            confirmed: Snapshot::read(&memory),
            memory,
            ring,
            head_offset: checkpointer.get_root().replay_start.offset,
            random: random.fork(),
            unconfirmed_changes: Vec::new(),
            skips_log_wait: false,
        };
        Ok(Self { workload, checkpointer })
    }

    pub(super) fn write_checkpoint(&mut self) -> io::Result<()> {
        let (memory, tail_offset) = (self.workload.memory.clone(), self.workload.ring.tail.offset);
        self.checkpointer.write_checkpoint(&memory, tail_offset, &mut self.workload)?;
        self.workload.head_offset = tail_offset;
        Ok(())
    }

    pub(super) fn run_until_failure(&mut self) -> io::Error {
        loop {
            let is_due = self.workload.get_used_bytes() >= LOG_BYTES * 2 / 5;
            let result = if is_due { self.write_checkpoint() } else { self.workload.run_step() };
            if let Err(error) = result {
                return error;
            }
        }
    }
}

/// Runs the parallel loops of the storage in `action` on one thread, so that a seed always does the same.
pub(super) fn run_sequentially<T: Send>(action: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(action)
}
