//! Stops, crashes and starts of memory servers, with the production code that captures and replays their state.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use farleaf_fabric::control::Call;
use farleaf_fabric::wire::RequestHeader;
use farleaf_fabric::{Incarnation, SeededBug, Zone};
use farleaf_memory::{Checkpoint, Connection, Memory, MemoryOptions, PAGE_BYTES, Replay};

use super::clock::Clock;
use super::disk::{Disk, copy_page};
use super::{Network, ServerId};

/// What a server has saved: a checkpoint, and the log that follows it. From its second use on, it is an old image.
#[derive(Clone)]
pub struct Image {
    options: MemoryOptions,
    /// The position of the checkpoint.
    pub(super) position: u64,
    state: Vec<u8>,
    /// By index.
    pub(super) pages: BTreeMap<usize, Vec<u8>>,
    /// With their start positions.
    pub(super) blocks: Vec<(u64, Vec<u8>)>,
    was_used: Cell<bool>,
}

impl Image {
    /// `memory` has no log, or has just started it.
    fn capture(memory: &Memory) -> Self {
        let Checkpoint { position, state, dirty_pages } = memory.begin_checkpoint();
        let pages = dirty_pages.list_pages().map(|index| copy_page(memory, index)).collect();
        let options = *memory.get_options();
        Self { options, position, state, pages, blocks: Vec::new(), was_used: Cell::new(false) }
    }

    pub(super) fn get_end_position(&self) -> u64 {
        self.blocks.last().map_or(self.position, |(start, records)| start + records.len() as u64)
    }

    pub(super) fn commit_checkpoint(&mut self, position: u64, state: Vec<u8>) {
        (self.position, self.state) = (position, state);
        self.blocks.retain(|(start, records)| start + records.len() as u64 > position);
    }

    fn replay<'a>(&self, memory: &'a Memory) -> Replay<'a> {
        for (index, bytes) in &self.pages {
            memory.restore_data((index * PAGE_BYTES) as u64, bytes).expect("the page is intact");
        }
        let mut replay =
            Replay::new(memory, self.position, &self.state).expect("the state is intact");
        for (start, records) in &self.blocks {
            replay.apply_block(*start, records).expect("the block is intact");
        }
        replay
    }
}

impl Network {
    /// Stops `server` as `SIGTERM` does after its [`PlannedStop`](farleaf_memory::PlannedStop). It has no image if it is down or was never formatted.
    pub fn stop_server(&mut self, server: ServerId) -> Option<Image> {
        let (memory, disk) = (self.get_memory(server).cloned(), self.servers[server.0].disk.take());
        self.kill_server(server);
        let memory = memory.filter(|memory| memory.is_formatted())?;
        if self.options.seeded_bug == Some(SeededBug("image-without-leases")) {
            for row in memory.get_lease_table(self.now).leases {
                let body = postcard::to_stdvec(&Call::Release { lease: row.id }).unwrap();
                let header = RequestHeader {
                    body_length: body.len(),
                    is_control: true,
                    has_log_positions: false,
                };
                let frame = [&header.encode()[..], &body].concat();
                Connection::new(memory.clone()).handle_frame(&frame, self.now).unwrap();
            }
        }
        Some(disk.map_or_else(|| Image::capture(&memory), |disk| disk.flush_log(&memory)))
    }

    /// Cuts the power of `server`. The image lacks what was not synced. There is none if the server is down or
    /// has no disk.
    pub fn crash_server(&mut self, server: ServerId) -> Option<Image> {
        let image =
            self.servers[server.0].disk.take().map(|disk| disk.cut_power(self.random.bool()));
        self.kill_server(server);
        image
            .inspect(|image| self.fencing.forget_lost_revocations(server, image.get_end_position()))
    }

    /// Returns a snapshot of the disk of the running `server`. It is old once the server has confirmed another write.
    pub fn copy_disk(&self, server: ServerId) -> Option<Image> {
        let image = self.servers[server.0].disk.as_ref()?.get_image().clone();
        Some(Image { was_used: Cell::new(true), ..image })
    }

    /// Replaces the process at the address of `server`, if there is one, with an empty one.
    pub fn restart_server(&mut self, server: ServerId) {
        let memory = self.replace_memory(server, self.options.memory);
        if self.options.disk.is_some() {
            memory.start_log();
            self.attach_disk(server, Image::capture(&memory), &memory);
        }
    }

    /// Replaces the process at the address of `server`, if there is one, with one that starts from
    /// `image`, or empty.
    pub fn resume_server(&mut self, server: ServerId, image: Option<&Image>) {
        let Some(image) = image else { return self.restart_server(server) };
        tracing::info!(time = self.now.0, ?server, "resuming a server");
        let options = MemoryOptions { max_level: self.options.memory.max_level, ..image.options };
        let memory = self.replace_memory(server, options);
        if self.options.disk.is_some() {
            image.replay(&memory).finish();
            self.attach_disk(
                server,
                Image { was_used: Cell::new(false), ..image.clone() },
                &memory,
            );
        } else {
            image.replay(&memory).finish_without_log();
        }
        if image.was_used.replace(true) {
            self.fencing.forget_revocations(memory.get_info().incarnation);
        }
        self.servers[server.0].clock = Clock::new(self.now);
    }

    fn replace_memory(&mut self, server: ServerId, options: MemoryOptions) -> Arc<Memory> {
        self.kill_server(server);
        let zone = Zone::for_local_server(server.0, self.options.zone_count);
        let memory =
            Memory::new(MemoryOptions { zone, ..options }, Incarnation(self.random.u64(1..)));
        let memory = memory.expect("the regions of a server can be mapped");
        self.servers[server.0].memory.insert(memory).clone()
    }

    fn attach_disk(&mut self, server: ServerId, image: Image, memory: &Memory) {
        if let Some((log, bug)) = memory.get_log().zip(self.options.seeded_bug) {
            log.enable_bug(bug);
        }
        self.servers[server.0].disk = self.options.disk.map(|it| Disk::new(it, image, memory));
        self.start_sync(server);
    }
}
