//! The directories of the children of one segment, by the index of their slots.

use crate::format::directory::Directory;

/// It allocates nothing while no child has a directory.
#[derive(Default)]
pub(super) struct Directories {
    /// Where the directory of each slot ends in `bytes`. Later slots have none.
    ends: Vec<u32>,
    bytes: Vec<u8>,
}

impl Directories {
    #[inline]
    fn get_start(&self, index: usize) -> usize {
        match index.checked_sub(1) {
            Some(previous) => self.ends.get(previous).map_or(self.bytes.len(), |&end| end as usize),
            None => 0,
        }
    }

    #[inline]
    pub(super) fn get_directory(&self, index: usize) -> Directory<'_> {
        let get_bytes = |&end: &u32| &self.bytes[self.get_start(index)..end as usize];
        Directory(self.ends.get(index).map(get_bytes).unwrap_or_default())
    }

    #[inline]
    pub(super) fn set_directory(&mut self, index: usize, directory: &[u8]) {
        // `memcmp` can take a microcode assist for the dangling pointer of an empty slice.
        if self.get_directory(index).0.iter().eq(directory) {
            return;
        }
        self.ends.resize(self.ends.len().max(index + 1), self.bytes.len() as u32);
        let range = self.get_start(index)..self.ends[index] as usize;
        let growth = (directory.len() as u32).wrapping_sub(range.len() as u32);
        self.bytes.splice(range, directory.iter().copied());
        self.ends[index..].iter_mut().for_each(|end| *end = end.wrapping_add(growth));
    }

    /// Appends `other`, whose first slot gets `index`.
    pub(super) fn append(&mut self, index: usize, other: &Self) {
        if !other.bytes.is_empty() {
            let start = self.bytes.len() as u32;
            self.ends.resize(index, start);
            self.ends.extend(other.ends.iter().map(|end| start + end));
            self.bytes.extend_from_slice(&other.bytes);
        }
    }

    /// Removes and returns the directories from `index` on.
    pub(super) fn split_off(&mut self, index: usize) -> Self {
        let start = self.get_start(index);
        let ends = self.ends.iter().skip(index).map(|end| end - start as u32).collect();
        let upper = Self { ends, bytes: self.bytes[start..].to_vec() };
        self.truncate(index);
        upper
    }

    pub(super) fn truncate(&mut self, index: usize) {
        self.bytes.truncate(self.get_start(index));
        self.ends.truncate(if self.bytes.is_empty() { 0 } else { index });
    }

    pub(super) fn shrink_to_fit(&mut self) {
        self.ends.shrink_to_fit();
        self.bytes.shrink_to_fit();
    }

    /// Returns the memory that it has allocated.
    pub(super) fn count_bytes(&self) -> usize {
        self.ends.capacity() * size_of::<u32>() + self.bytes.capacity()
    }
}
