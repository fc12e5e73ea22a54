//! An open image: how it is created, and how a server resumes from it.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::checkpointer::{Checkpointer, Pacer};
use super::error::ImageError;
use super::log_ring::LogRing;
use super::root::{Layout, LogPoint, Root};
use super::volume::Device;
use crate::memory::{Memory, MemoryOptions};
use crate::redo::{PAGE_BYTES, RedoLog};

const MIN_LOG_BYTES: u64 = 64 << 20;
/// A larger ring saves few writes of pages, and makes a restart longer.
const MAX_LOG_BYTES: u64 = 4 << 30;
/// With a sixteenth of the capacity, this is the space for the pages that replace others, for two page tables,
/// and for two copies of the state outside the data region. An image grows if that state is far larger than usual.
const SPARE_SLOT_BYTES: u64 = 24 << 20;

/// The parameters of a new image.
#[derive(Clone, Copy)]
pub(crate) struct ImagePlan {
    pub(crate) layout: Layout,
    pub(crate) slot_count: usize,
}

impl ImagePlan {
    pub(crate) fn new(options: &MemoryOptions, checksum_seed: u64) -> Self {
        let capacity_bytes = options.capacity_bytes;
        let log_bytes = (capacity_bytes / 4).clamp(MIN_LOG_BYTES, MAX_LOG_BYTES) >> 20 << 20;
        let slot_bytes = capacity_bytes + capacity_bytes / 16 + SPARE_SLOT_BYTES;
        let layout = Layout::new(options, log_bytes, checksum_seed);
        Self { layout, slot_count: slot_bytes as usize / PAGE_BYTES }
    }
}

pub(crate) struct Image {
    pub(crate) ring: LogRing,
    pub(crate) checkpointer: Checkpointer,
}

impl Image {
    /// Writes `memory` durably to the empty file `device`, and gives it a log.
    pub(crate) fn create(
        device: Arc<dyn Device>,
        plan: ImagePlan,
        memory: &Memory,
    ) -> io::Result<Self> {
        let checkpointer = Checkpointer::create(device.clone(), plan.layout, plan.slot_count)?;
        let ring = LogRing::new(device, &plan.layout, LogPoint::default());
        let mut image = Self { ring, checkpointer };
        image.checkpoint_start(memory, memory.start_log())?;
        Ok(image)
    }

    /// Gives the new `memory` the contents of the image and a log, and changes no byte of the file.
    pub(crate) fn load(device: Arc<dyn Device>, memory: &Memory) -> Result<Self, ImageError> {
        // The previous process may have ended during a write, which is visible but not durable.
        device.sync()?;
        let (root, started_at) = (Root::read(&*device)?, Instant::now());
        root.layout.check_options(memory.get_options())?;
        if device.get_length()? <= root.layout.locate_slot(root.slot_count) {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        device.allocate_holes()?;
        let (checkpointer, mut replay) = Checkpointer::load(device.clone(), root, memory)?;
        let load_time = started_at.elapsed();
        let mut ring = LogRing::new(device, &root.layout, root.replay_start);
        ring.replay_blocks(&mut replay)?;
        if ring.tail.position < root.min_end_position {
            return Err(ImageError::damaged("the log ends before a change that the pages have"));
        }
        replay.finish();
        let replayed_bytes = ring.tail.offset - root.replay_start.offset;
        let replay_time = started_at.elapsed() - load_time;
        tracing::info!(?load_time, ?replay_time, replayed_bytes, "loaded the image");
        Ok(Self { ring, checkpointer })
    }

    /// Makes the start of the loaded `memory` durable. A server that fails at each start must not fill the
    /// ring with these records, so it writes a checkpoint instead once the ring is nearly full.
    pub(crate) fn record_start(&mut self, memory: &Memory) -> io::Result<()> {
        let log = memory.get_log().expect("a loaded server has a log");
        let Root { layout, replay_start, .. } = *self.checkpointer.get_root();
        if self.ring.tail.offset - replay_start.offset >= layout.log_bytes / 8 * 7 {
            return self.checkpoint_start(memory, log);
        }
        let mut records = Vec::new();
        let positions = log.take_block(&mut records, Duration::ZERO);
        self.ring.append_block(&records, replay_start.offset)?;
        log.confirm_position(positions.end);
        Ok(())
    }

    /// The records of a start change no page, so a checkpoint can replace them.
    fn checkpoint_start(&mut self, memory: &Memory, log: &RedoLog) -> io::Result<()> {
        let LogPoint { offset, position } = self.ring.tail;
        self.checkpointer.write_checkpoint(memory, offset, &mut StartPacer { position })?;
        self.ring.tail.position = log.take_block(&mut Vec::new(), Duration::ZERO).end;
        log.confirm_position(self.ring.tail.position);
        Ok(())
    }
}

/// For a server that does not serve yet, and whose log ends at `position`.
struct StartPacer {
    position: u64,
}

impl Pacer for StartPacer {
    fn wait_for_turn(&mut self, _: f64) -> io::Result<()> {
        Ok(())
    }

    fn wait_for_log(&mut self) -> io::Result<u64> {
        Ok(self.position)
    }
}
