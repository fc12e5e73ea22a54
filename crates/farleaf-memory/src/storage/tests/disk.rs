//! A disk in memory that fails at a chosen call, and drops and tears unsynced writes when it loses power.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use fastrand::Rng;

use crate::redo::PAGE_BYTES;
use crate::storage::volume::{Device, FileIdentity, FileStatus, Volume};

const SECTOR_BYTES: usize = 512;

/// A sync that does nothing, which stands for its removal from the storage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MissingSync {
    File,
    Write,
    Names,
}

/// Sparse bytes.
#[derive(Clone, Default)]
pub(super) struct Contents {
    length: usize,
    sectors: BTreeMap<usize, [u8; SECTOR_BYTES]>,
}

impl Contents {
    pub(super) fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.length = self.length.max(offset + bytes.len());
        for (index, part) in (offset / SECTOR_BYTES..).zip(bytes.chunks(SECTOR_BYTES)) {
            self.get_sector(index)[..part.len()].copy_from_slice(part);
        }
    }

    pub(super) fn flip_bit(&mut self, offset: u64) {
        self.get_sector(offset as usize / SECTOR_BYTES)[offset as usize % SECTOR_BYTES] ^= 1;
    }

    pub(super) fn truncate(&mut self, length: usize) {
        self.length = length;
    }

    fn get_sector(&mut self, index: usize) -> &mut [u8; SECTOR_BYTES] {
        self.sectors.entry(index).or_insert([0; SECTOR_BYTES])
    }
}

#[derive(Clone, Default)]
struct File {
    visible: Contents,
    durable: Contents,
    unsynced_writes: Vec<(usize, Vec<u8>)>,
}

impl File {
    /// Each unsynced write is lost, complete, or a mix of old, new and garbled sectors.
    fn lose_power(&mut self, random: &mut Rng) {
        for (offset, bytes) in self.unsynced_writes.drain(..) {
            let written_share = [0.0, 1.0, 0.5, 0.97][random.usize(..4)];
            for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                let sector_offset = offset + index * SECTOR_BYTES;
                if random.f64() < written_share {
                    self.durable.write(sector_offset, sector);
                } else if written_share > 0.0 && random.bool() {
                    self.durable.write(sector_offset, &[random.u8(..); SECTOR_BYTES]);
                }
            }
        }
        self.visible = self.durable.clone();
    }
}

#[derive(Clone, Default)]
struct State {
    files: Vec<File>,
    /// The index of each file by its name. The first map is durable, and the last one is visible.
    name_history: Vec<BTreeMap<String, usize>>,
    /// After this many changes and syncs, every call fails. The first failed write is left unsynced.
    calls_until_failure: Option<usize>,
    has_failed: bool,
    missing_sync: Option<MissingSync>,
    observer: Option<Arc<dyn Fn(Barrier) + Send + Sync>>,
}

/// A call that makes bytes durable.
#[derive(Clone, Copy)]
pub(super) enum Barrier {
    Sync,
    DurableWrite { offset: u64 },
}

impl State {
    fn count_call(&mut self) -> io::Result<()> {
        self.has_failed |= self.calls_until_failure == Some(0);
        self.calls_until_failure = self.calls_until_failure.map(|count| count.saturating_sub(1));
        if self.has_failed { Err(io::Error::other("the disk has failed")) } else { Ok(()) }
    }

    fn write(&mut self, file_index: usize, offset: usize, bytes: &[u8]) -> io::Result<()> {
        if !self.has_failed {
            let file = &mut self.files[file_index];
            file.visible.write(offset, bytes);
            file.unsynced_writes.push((offset, bytes.to_vec()));
        }
        self.count_call()
    }

    fn get_names(&self) -> &BTreeMap<String, usize> {
        self.name_history.last().unwrap()
    }

    fn change_names(
        &mut self,
        change: impl FnOnce(&mut BTreeMap<String, usize>),
    ) -> io::Result<()> {
        self.count_call()?;
        let mut names = self.get_names().clone();
        change(&mut names);
        self.name_history.push(names);
        Ok(())
    }
}

#[derive(Clone)]
pub(super) struct Disk(Arc<Mutex<State>>);

impl Disk {
    pub(super) fn new(missing_sync: Option<MissingSync>) -> Self {
        let state = State { name_history: vec![BTreeMap::new()], missing_sync, ..State::default() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Returns an independent disk with the same files.
    pub(super) fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(self.lock_state().clone())))
    }

    /// Ends a failure, and sets when the next one begins.
    pub(super) fn fail_after(&self, call_count: Option<usize>) {
        let mut state = self.lock_state();
        (state.calls_until_failure, state.has_failed) = (call_count, false);
    }

    /// Makes the calling thread of each later barrier run `observer` first.
    pub(super) fn set_observer(&self, observer: impl Fn(Barrier) + Send + Sync + 'static) {
        self.lock_state().observer = Some(Arc::new(observer));
    }

    fn report_barrier(&self, barrier: Barrier) {
        let observer = self.lock_state().observer.clone();
        observer.inspect(|observer| observer(barrier));
    }

    pub(super) fn has_failed(&self) -> bool {
        self.lock_state().has_failed
    }

    pub(super) fn lose_power(&self, random: &mut Rng) {
        let mut state = self.lock_state();
        state.files.iter_mut().for_each(|file| file.lose_power(random));
        state.name_history = vec![random.choice(&state.name_history).unwrap().clone()];
    }

    /// Changes a file durably, and creates it if it is missing.
    pub(super) fn edit_file(&self, name: &str, edit: impl FnOnce(&mut Contents)) {
        if !self.has_file(name).unwrap() {
            self.create_marker(name).unwrap();
        }
        let state = &mut *self.lock_state();
        let index = state.get_names()[name];
        let file = &mut state.files[index];
        edit(&mut file.visible);
        file.durable = file.visible.clone();
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }
}

impl Volume for Disk {
    fn has_file(&self, name: &str) -> io::Result<bool> {
        Ok(self.lock_state().get_names().contains_key(name))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn Device>> {
        Ok(Arc::new(OpenFile { disk: self.clone(), index: self.lock_state().get_names()[name] }))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn Device>> {
        let mut state = self.lock_state();
        let index = state.files.len();
        state.files.push(File::default());
        state.change_names(|names| _ = names.insert(name.to_owned(), index))?;
        Ok(Arc::new(OpenFile { disk: self.clone(), index }))
    }

    fn create_marker(&self, name: &str) -> io::Result<()> {
        let mut state = self.lock_state();
        state.count_call()?;
        let index = state.files.len();
        state.files.push(File::default());
        state.name_history.iter_mut().for_each(|names| _ = names.insert(name.to_owned(), index));
        Ok(())
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.lock_state().change_names(|names| {
            let index = names.remove(name).unwrap();
            names.insert(new_name.to_owned(), index);
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.lock_state().change_names(|names| _ = names.remove(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut state = self.lock_state();
        state.count_call()?;
        if state.missing_sync != Some(MissingSync::Names) {
            state.name_history = vec![state.get_names().clone()];
        }
        Ok(())
    }
}

struct OpenFile {
    disk: Disk,
    index: usize,
}

impl Device for OpenFile {
    fn get_identity(&self) -> io::Result<FileIdentity> {
        Ok((0, self.index as u64))
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.lock_state().files[self.index].visible.length as u64)
    }

    fn get_status(&self) -> io::Result<FileStatus> {
        Ok(FileStatus { length: self.get_length()?, changed_at: (0, 0) })
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let (state, offset) = (self.disk.lock_state(), check_alignment(offset, buffer));
        let contents = &state.files[self.index].visible;
        for (index, part) in (offset / SECTOR_BYTES..).zip(buffer.chunks_mut(SECTOR_BYTES)) {
            part.copy_from_slice(contents.sectors.get(&index).unwrap_or(&[0; SECTOR_BYTES]));
        }
        Ok(buffer.len().min(contents.length.saturating_sub(offset)))
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.lock_state().write(self.index, check_alignment(offset, bytes), bytes)
    }

    fn write_durably(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.report_barrier(Barrier::DurableWrite { offset });
        let mut state = self.disk.lock_state();
        state.write(self.index, check_alignment(offset, bytes), bytes)?;
        if state.missing_sync != Some(MissingSync::Write) {
            let file = &mut state.files[self.index];
            file.unsynced_writes.pop();
            file.durable.write(offset as usize, bytes);
        }
        Ok(())
    }

    fn allocate(&self, _: u64, _: u64) -> io::Result<()> {
        self.disk.lock_state().count_call()
    }

    fn allocate_holes(&self) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.report_barrier(Barrier::Sync);
        let mut state = self.disk.lock_state();
        state.count_call()?;
        if state.missing_sync != Some(MissingSync::File) {
            let File { durable, unsynced_writes, .. } = &mut state.files[self.index];
            unsynced_writes.drain(..).for_each(|(offset, bytes)| durable.write(offset, &bytes));
        }
        Ok(())
    }
}

fn check_alignment(offset: u64, bytes: &[u8]) -> usize {
    let numbers = [offset as usize, bytes.len(), bytes.as_ptr().addr()];
    assert!(numbers.iter().all(|it| it.is_multiple_of(PAGE_BYTES)), "O_DIRECT refuses {numbers:?}");
    offset as usize
}
