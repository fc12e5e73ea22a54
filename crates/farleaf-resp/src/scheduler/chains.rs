//! The chains of the operations on one key, which give each operation its blockers.

use super::{Operation, OperationKind, Scheduler, Sequence};

/// The table of chains is purged when it has this many entries and two per pending operation.
pub(super) const MIN_PURGED_CHAINS: usize = 256;

/// The link of a `Get` or a `Write` in the chain of its key.
#[derive(Clone, Copy, Default)]
pub(super) struct ChainLink {
    key_hash: u64,
    previous: Option<Sequence>,
    next: Option<Sequence>,
    /// The latest write in the chain up to and including this operation.
    latest_write: Option<Sequence>,
}

impl ChainLink {
    /// Returns the link of an operation that is in no chain yet.
    #[inline]
    pub(super) fn new(key_hash: u64) -> Self {
        Self { key_hash, ..Self::default() }
    }
}

impl Scheduler {
    /// Appends the unlinked operations to their chains. Only the latest can have blockers there,
    /// which it collects in `scratch`.
    #[inline]
    pub(super) fn link_operations(&mut self) {
        let (first_sequence, count) = (self.first_sequence, self.operations.len());
        if self.chain_ends.len() > MIN_PURGED_CHAINS + 2 * count {
            self.chain_ends.retain(|_, end| (end.wrapping_sub(first_sequence) as usize) < count);
        }
        for index in count - std::mem::take(&mut self.unlinked_count)..count {
            match self.operations[index].kind {
                OperationKind::Get => self.link_operation(index, false),
                OperationKind::Write => self.link_operation(index, true),
                OperationKind::Scan | OperationKind::DeleteRange | OperationKind::Batch => {}
            }
        }
    }

    #[inline]
    fn link_operation(&mut self, index: usize, is_write: bool) {
        let (sequence, key_hash) = (self.get_sequence(index), self.operations[index].link.key_hash);
        // After a wrap-around, the sequence of a popped operation can name a pending one.
        let previous = self.chain_ends.insert(key_hash, sequence).filter(|previous| {
            let previous_index = previous.wrapping_sub(self.first_sequence) as usize;
            previous_index < index && self.operations[previous_index].link.key_hash == key_hash
        });
        let mut latest_write = None;
        if let Some(previous) = previous {
            let link = &mut self.get_operation_mut(previous).link;
            link.next = Some(sequence);
            latest_write = link.latest_write.filter(|&write| self.is_unfinished(write));
            self.scratch.extend(latest_write);
        }
        let mut cursor = previous.filter(|_| is_write);
        while let Some(read) = cursor
            && let Some(Operation { kind: OperationKind::Get, link, .. }) =
                self.find_operation(read)
        {
            cursor = link.previous;
            self.scratch.push(read);
        }
        let latest_write = is_write.then_some(sequence).or(latest_write);
        self.operations[index].link = ChainLink { key_hash, previous, next: None, latest_write };
    }

    /// Iterates over `first` and the later operations of its chain.
    pub(super) fn iterate_chain(
        &self,
        first: Sequence,
    ) -> impl Iterator<Item = (Sequence, &Operation)> {
        let find = |sequence| Some((sequence, self.find_operation(sequence)?));
        std::iter::successors(find(first), move |(_, operation)| find(operation.link.next?))
    }
}
