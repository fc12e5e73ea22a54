//! Writes the pages that have changed while verbs run, so that the log before them can be overwritten.

use std::io;
use std::sync::Arc;

use farleaf_fabric::wire::WORD_BYTES;
use prometheus_client::metrics::counter::Counter;

use super::error::ImageError;
use super::page_store::{
    BATCH_PAGES, PagePointer, PageStore, count_blob_pages, decode_pointers, encode_pointers,
};
use super::root::{Layout, LogPoint, Root};
use super::volume::{Device, FileIdentity};
use crate::memory::Memory;
use crate::redo::{Checkpoint, PAGE_BYTES, Replay};

/// Connects a checkpoint with the writer of the log. An error abandons the checkpoint, and no other may follow.
pub(crate) trait Pacer {
    /// Waits until the next batch may be written. `progress` is the written share of the checkpoint.
    fn wait_for_turn(&mut self, progress: f64) -> io::Result<()>;
    /// Waits until the record of every earlier change of a page is durable, and returns their end position.
    fn wait_for_log(&mut self) -> io::Result<u64>;
}

pub(crate) struct Checkpointer {
    device: Arc<dyn Device>,
    /// The durable root, or the first one to be written.
    root: Root,
    /// The state outside the data region at the `replay_start` of `root`.
    state: Vec<u8>,
    /// The latest written copy of each page of the data region.
    page_table: Vec<PagePointer>,
    /// The pages of the blob of `root`.
    blob_pages: Vec<PagePointer>,
    store: PageStore,
    /// The pages that the running checkpoint has copied, and their final number.
    progress: (usize, usize),
}

impl Checkpointer {
    /// Allocates the empty file `device`. It is no image before the first checkpoint.
    pub(crate) fn create(
        device: Arc<dyn Device>,
        layout: Layout,
        slot_count: usize,
    ) -> io::Result<Self> {
        let root = Root {
            layout,
            generation: 0,
            slot_count: 0,
            blob: Default::default(),
            replay_start: LogPoint::default(),
            min_end_position: 0,
        };
        let mut checkpointer = Self::new(device, root);
        checkpointer.store.reserve_slots(slot_count)?;
        Ok(checkpointer)
    }

    /// Loads the checkpoint of `root` into the new `memory`, and returns the replay that must follow.
    pub(crate) fn load(
        device: Arc<dyn Device>,
        root: Root,
        memory: &Memory,
    ) -> Result<(Self, Replay<'_>), ImageError> {
        let mut this = Self::new(device, root);
        let mut blob = this.store.read_blob(root.blob, &mut this.blob_pages)?;
        this.state = blob.split_off(this.page_table.len() * WORD_BYTES);
        this.page_table = decode_pointers(&blob);
        drop(blob);
        this.store.read_pages(&this.page_table, |index, page| {
            let offset = (index * PAGE_BYTES) as u64;
            let length = PAGE_BYTES.min((root.layout.capacity_bytes - offset) as usize);
            memory.restore_data(offset, &page[..length]).expect("the capacities are equal");
        })?;
        let replay = Replay::new(memory, root.replay_start.position, &this.state)?;
        Ok((this, replay))
    }

    fn new(device: Arc<dyn Device>, root: Root) -> Self {
        Self {
            store: PageStore::new(device.clone(), root.layout, root.slot_count),
            device,
            root,
            state: Vec::new(),
            page_table: vec![PagePointer::default(); root.layout.get_data_page_count()],
            blob_pages: Vec::new(),
            progress: (0, 0),
        }
    }

    pub(crate) fn get_file_identity(&self) -> io::Result<FileIdentity> {
        self.device.get_identity()
    }

    pub(crate) fn get_root(&self) -> &Root {
        &self.root
    }

    /// Returns the slots that the page table and the blob of the root point to.
    #[cfg(test)]
    pub(crate) fn list_used_slots(&self) -> Vec<usize> {
        self.page_table.iter().chain(&self.blob_pages).flat_map(|it| it.get_slot()).collect()
    }

    pub(crate) fn get_written_bytes(&self) -> &Counter {
        self.store.get_written_bytes()
    }

    /// Makes a checkpoint of `memory` durable. No block before `tail_offset` may have a later record.
    pub(crate) fn write_checkpoint(
        &mut self,
        memory: &Memory,
        tail_offset: u64,
        pacer: &mut impl Pacer,
    ) -> io::Result<()> {
        let Checkpoint { position, state, dirty_pages } = memory.begin_checkpoint();
        let page_count = self.page_table.len();
        let blob_page_count =
            count_blob_pages(page_count * WORD_BYTES + state.len().max(self.state.len()));
        // A commit frees at least the last two terms, which bounds the commits of one checkpoint.
        self.store
            .reserve_slots(page_count + 2 * blob_page_count + page_count / 64 + BATCH_PAGES)?;
        if dirty_pages.is_cleared() {
            self.page_table.iter_mut().for_each(|it| self.store.release_page(std::mem::take(it)));
        }
        self.progress = (0, dirty_pages.count_pages() + blob_page_count);
        let mut indexes = dirty_pages.list_pages().peekable();
        while indexes.peek().is_some() {
            if self.store.get_free_count() < BATCH_PAGES + blob_page_count {
                // The replay from the previous checkpoint accepts newer pages too.
                self.commit(self.root.replay_start, pacer)?;
            }
            let batch: Vec<_> = indexes.by_ref().take(BATCH_PAGES).collect();
            self.write_data_pages(memory, &batch)?;
            self.progress.0 += batch.len();
            pacer.wait_for_turn(self.progress.0 as f64 / self.progress.1 as f64)?;
        }
        self.state = state;
        self.commit(LogPoint { offset: tail_offset, position }, pacer)
    }

    fn write_data_pages(&mut self, memory: &Memory, indexes: &[usize]) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(PAGE_BYTES);
        let pointers = self.store.write_pages(indexes.len(), |batch_index, page| {
            bytes.clear();
            memory.copy_data((indexes[batch_index] * PAGE_BYTES) as u64, PAGE_BYTES, &mut bytes);
            bytes.resize(PAGE_BYTES, 0);
            page.copy_from_slice(&bytes);
        })?;
        for (&index, pointer) in indexes.iter().zip(pointers) {
            self.store.release_page(std::mem::replace(&mut self.page_table[index], pointer));
        }
        Ok(())
    }

    /// Makes a root with the pages that were written so far durable, and frees the slots that they replace.
    fn commit(&mut self, replay_start: LogPoint, pacer: &mut impl Pacer) -> io::Result<()> {
        self.blob_pages.drain(..).for_each(|pointer| self.store.release_page(pointer));
        let mut bytes = encode_pointers(&self.page_table);
        bytes.extend_from_slice(&self.state);
        let (mut copied_count, total_count) = self.progress;
        let blob = self.store.write_blob(&bytes, &mut self.blob_pages, &mut |page_count| {
            copied_count += page_count;
            pacer.wait_for_turn(copied_count as f64 / total_count as f64)
        })?;
        self.device.sync()?;
        // A copy can have part of a `WRITE`, which only its record completes.
        let min_end_position = pacer.wait_for_log()?;
        let (generation, slot_count) = (self.root.generation + 1, self.store.get_slot_count());
        self.root =
            Root { generation, slot_count, blob, replay_start, min_end_position, ..self.root };
        self.root.write(&*self.device)?;
        self.store.free_released_slots();
        Ok(())
    }
}
