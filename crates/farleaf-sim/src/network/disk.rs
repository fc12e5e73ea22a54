//! The driver of the redo logs: a disk that syncs one block at a time, and writes fuzzy checkpoints.

use std::time::Duration;

use farleaf_memory::{
    Backpressure, CHECKPOINT_START_SHARE, Checkpoint, Memory, PAGE_BYTES, RedoLog,
};

use super::image::Image;
use super::{Direction, Event, Network, ServerId};

/// The disk of a server with a redo log.
#[derive(Clone, Copy, Debug)]
pub struct DiskOptions {
    /// The mean time of a sync. With `jitter_percent` above 0, a sync takes between none and twice that.
    pub sync_time: Duration,
    /// The log may have this many bytes beyond the last checkpoint. A checkpoint starts at half of that.
    pub log_bytes: u64,
}

/// A checkpoint copies this many pages per sync.
const PAGES_PER_SYNC: usize = 4;
/// On a disk of limited bandwidth, it copies the pages that take this long.
const CHECKPOINT_BATCH_TIME: Duration = Duration::from_millis(5);
/// The reserve of a log for the frames that have started when it becomes full.
const MAX_OVERRUN_BYTES: u64 = 4 << 20;

pub(super) struct Disk {
    options: DiskOptions,
    /// What survives a power loss.
    image: Image,
    /// The block that is being written, with its start position.
    block: Option<(u64, Vec<u8>)>,
    checkpoint: Option<RunningCheckpoint>,
    backpressure: Backpressure,
    /// The time that the running sync takes.
    sync_time: Duration,
    pub(super) is_stalled: bool,
}

struct RunningCheckpoint {
    checkpoint: Checkpoint,
    /// It is `None` until the image was cleared, if the checkpoint demands that.
    uncopied_pages: Option<Vec<usize>>,
    copies: Vec<(usize, Vec<u8>)>,
    /// The position that must be durable before the next step.
    required_position: u64,
    /// The time of the syncs since its start.
    elapsed: Duration,
}

impl Disk {
    /// `memory` has a log that continues `image`.
    pub(super) fn new(options: DiskOptions, image: Image, memory: &Memory) -> Self {
        let backpressure = Backpressure::new(options.log_bytes);
        let (block, checkpoint, sync_time) = Default::default();
        let disk =
            Self { options, image, block, checkpoint, backpressure, sync_time, is_stalled: false };
        disk.confirm_position(get_log(memory), get_log(memory).get_durable_position());
        disk
    }

    fn confirm_position(&self, log: &RedoLog, position: u64) {
        let used_bytes = position.saturating_sub(self.image.position);
        log.confirm_with_limits(position, self.backpressure.compute_limits(position, used_bytes));
    }

    /// Returns the bytes of the block that is being written.
    fn get_block_bytes(&self) -> u64 {
        self.block.as_ref().map_or(0, |(_, records)| records.len() as u64)
    }

    /// Returns the bytes of that block and of the pages that accompany it.
    fn get_sync_bytes(&self) -> u64 {
        let page_count = self.checkpoint.as_ref().map_or(0, |running| running.copies.len());
        self.get_block_bytes() + (page_count * PAGE_BYTES) as u64
    }

    /// Takes the next block, and returns whether there is anything to write.
    fn start_block(&mut self, log: &RedoLog) -> bool {
        let mut records = Vec::new();
        let positions = log.take_block(&mut records, Duration::ZERO);
        // The time of an empty sync lets the write rate recover.
        let has_work = !records.is_empty()
            || self.checkpoint.is_some()
            || self.is_checkpoint_due(log)
            || log.get_write_rate() > 0;
        self.block = has_work.then_some((positions.start, records));
        has_work
    }

    /// Makes the block that is being written durable, and returns its end position.
    fn store_block(&mut self) -> Option<u64> {
        self.image.blocks.push(self.block.take()?);
        Some(self.image.get_end_position())
    }

    fn is_checkpoint_due(&self, log: &RedoLog) -> bool {
        let used_bytes = log.get_end_position() - self.image.position;
        used_bytes as f64 >= self.options.log_bytes as f64 * CHECKPOINT_START_SHARE
    }

    fn advance_checkpoint(&mut self, memory: &Memory, batch_page_count: usize, min_time: Duration) {
        let log = get_log(memory);
        let Some(running) = &mut self.checkpoint else {
            if self.is_checkpoint_due(log) {
                let checkpoint = memory.begin_checkpoint();
                let required_position = log.get_end_position();
                self.backpressure.start_checkpoint(required_position - self.image.position);
                let (uncopied_pages, copies, elapsed) = Default::default();
                self.checkpoint = Some(RunningCheckpoint {
                    checkpoint,
                    uncopied_pages,
                    copies,
                    required_position,
                    elapsed,
                });
            }
            return;
        };
        running.elapsed += self.sync_time;
        if running.required_position > log.get_durable_position() {
            return;
        }
        let dirty_pages = &running.checkpoint.dirty_pages;
        let uncopied_pages = running.uncopied_pages.get_or_insert_with(|| {
            self.image.pages.retain(|_, _| !dirty_pages.is_cleared());
            dirty_pages.list_pages().collect()
        });
        self.image.pages.extend(running.copies.drain(..));
        if uncopied_pages.is_empty() && running.elapsed >= min_time {
            let Checkpoint { position, state, .. } = self.checkpoint.take().unwrap().checkpoint;
            self.image.commit_checkpoint(position, state);
            return self.backpressure.finish_checkpoint();
        }
        let uncopied_share = uncopied_pages.len() as f64 / dirty_pages.count_pages().max(1) as f64;
        let time_share = running.elapsed.div_duration_f64(min_time);
        self.backpressure.record_progress(time_share.min(1.0 - uncopied_share));
        let pages = uncopied_pages.drain(uncopied_pages.len().saturating_sub(batch_page_count)..);
        running.copies.extend(pages.map(|page_index| copy_page(memory, page_index)));
        running.required_position = log.get_end_position();
    }

    /// Returns the image after a graceful stop, which writes the whole log.
    pub(super) fn flush_log(mut self, memory: &Memory) -> Image {
        self.store_block();
        self.start_block(get_log(memory));
        self.cut_power(true)
    }

    /// Returns the image after a power loss. A torn block fails its checksum, so it is lost whole.
    pub(super) fn cut_power(mut self, keeps_block: bool) -> Image {
        if keeps_block {
            self.store_block();
        }
        self.image
    }

    pub(super) fn get_image(&self) -> &Image {
        &self.image
    }
}

fn get_log(memory: &Memory) -> &RedoLog {
    memory.get_log().expect("a server with a disk has a log")
}

pub(super) fn copy_page(memory: &Memory, page_index: usize) -> (usize, Vec<u8>) {
    let mut bytes = Vec::new();
    memory.copy_data((page_index * PAGE_BYTES) as u64, PAGE_BYTES, &mut bytes);
    (page_index, bytes)
}

impl Network {
    /// Stops or resumes the syncs of `server`, which must have a disk.
    pub fn set_disk_stalled(&mut self, server: ServerId, is_stalled: bool) {
        self.servers[server.0].disk.iter_mut().for_each(|disk| disk.is_stalled = is_stalled);
        self.start_sync(server);
    }

    /// Changes the [`DiskOptions::sync_time`] of `server` until its next restart.
    pub fn set_sync_time(&mut self, server: ServerId, sync_time: Duration) {
        self.servers[server.0].disk.iter_mut().for_each(|disk| disk.options.sync_time = sync_time);
    }

    /// Limits what the log and the checkpoints of `server` write together, also after its restarts.
    pub fn set_disk_bandwidth(&mut self, server: ServerId, bytes_per_second: Option<u64>) {
        self.servers[server.0].disk_bytes_per_second = bytes_per_second;
    }

    /// Starts to write the new records of `server`, unless its disk is busy.
    pub(super) fn start_sync(&mut self, id: ServerId) {
        let server = &mut self.servers[id.0];
        let (Some(disk), Some(memory)) = (&mut server.disk, &server.memory) else { return };
        if server.is_syncing || disk.is_stalled || server.is_paused {
            return;
        }
        if disk.block.is_some() || disk.start_block(get_log(memory)) {
            server.is_syncing = true;
            let mut sync_time = disk.options.sync_time;
            let transfer_time = server.disk_bytes_per_second.map_or(Duration::ZERO, |rate| {
                Duration::from_secs_f64(disk.get_sync_bytes() as f64 / rate as f64)
            });
            if self.options.jitter_percent > 0 {
                let max_percent =
                    if self.draw_permille(self.options.late_permille) { 2000 } else { 200 };
                sync_time = sync_time * self.random.u32(..=max_percent) / 100;
            }
            sync_time += transfer_time;
            self.servers[id.0].disk.iter_mut().for_each(|disk| disk.sync_time = sync_time);
            self.schedule(self.now + sync_time, Event::FinishSync(id));
        }
    }

    pub(super) fn finish_sync(&mut self, id: ServerId) {
        // Other frames can take the new room first.
        let mut blocked_pipes = self.find_pipes(|pipe| pipe.server == id);
        blocked_pipes.retain(|&index| self.has_blocked_frame(index));
        let server = &mut self.servers[id.0];
        server.is_syncing = false;
        let (Some(disk), Some(memory)) = (&mut server.disk, &server.memory) else { return };
        if !disk.is_stalled && !server.is_paused {
            let log = get_log(memory);
            disk.backpressure.record_block(disk.get_block_bytes(), disk.sync_time);
            if let Some(position) = disk.store_block() {
                let max_length = disk.options.log_bytes + MAX_OVERRUN_BYTES;
                assert!(
                    position - disk.image.position <= max_length,
                    "the log overwrites its start"
                );
                log.confirm_position(position);
            }
            let batch_page_count = server.disk_bytes_per_second.map_or(PAGES_PER_SYNC, |rate| {
                ((rate as f64 * CHECKPOINT_BATCH_TIME.as_secs_f64()) as usize).div_ceil(PAGE_BYTES)
            });
            disk.advance_checkpoint(memory, batch_page_count, self.options.min_checkpoint_time);
            disk.confirm_position(log, log.get_durable_position());
            for index in self.find_pipes(|pipe| pipe.server == id) {
                let is_waiting = blocked_pipes.contains(&index)
                    && !self.is_cut(self.pipes[index].host, id, Direction::Requests);
                let (now, mut notice) = (self.get_server_time(id), Vec::new());
                match &mut self.pipes[index].connection {
                    Some(connection) if is_waiting => {
                        connection.append_wait_notice(now, &mut notice)
                    }
                    Some(connection) => connection.append_notice(&mut notice),
                    None => {}
                }
                if !notice.is_empty() {
                    self.send(index, Direction::Replies, Some(notice));
                }
                self.schedule_channel(index, Direction::Requests);
            }
        }
        self.start_sync(id);
    }
}
