//! The order in which operations are routed and evaluated, and in which a long queue is cut.

use smallvec::SmallVec;

use crate::key::{count_common_bytes, get_coordinate};
use crate::operation::Operation;

/// Up to this many operations are sorted without an allocation for their order.
const INLINE_COUNT: usize = 32;
/// Up to this many operations whose words tie are sorted by their whole keys.
const MAX_COMPARED_COUNT: usize = 4;

/// Sorts `operations` by key. Those of one key keep their order, except that the ones that were parked come first.
#[inline]
pub(super) fn sort_operations(operations: &mut Vec<Operation>) {
    if operations.len() < 2 {
        return;
    }
    let sorter = Sorter { operations, index_mask: operations.len().next_power_of_two() as u64 - 1 };
    let mut words: SmallVec<[u64; INLINE_COUNT]> = (0..operations.len() as u64).collect();
    sorter.sort_words(&mut words);
    let index_mask = sorter.index_mask;
    let indexes = words.iter().map(|word| (word & index_mask) as usize);
    if !indexes.clone().is_sorted() {
        let mut unsorted: Vec<_> = std::mem::take(operations).into_iter().map(Some).collect();
        *operations =
            indexes.map(|it| unsorted[it].take().expect("each index occurs once")).collect();
    }
}

/// Sorts one word per operation: the bits that follow the common prefix of the keys, and then its index.
struct Sorter<'a> {
    operations: &'a [Operation],
    index_mask: u64,
}

impl Sorter<'_> {
    #[inline(always)]
    fn get_operation(&self, word: u64) -> &Operation {
        &self.operations[(word & self.index_mask) as usize]
    }

    /// Sorts `words`, whose indexes ascend. Those that tie, such as the keys of one depot among those of many,
    /// have a longer common prefix and are sorted again.
    fn sort_words(&self, words: &mut [u64]) {
        let keys = words.iter().map(|&word| self.get_operation(word).get_key());
        let first_key = self.get_operation(words[0]).get_key();
        let skip_count = keys.map(|key| count_common_bytes(first_key, key)).min().unwrap_or(0);
        for word in &mut *words {
            let coordinate = get_coordinate(self.get_operation(*word).get_key(), skip_count);
            *word = coordinate & !self.index_mask | *word & self.index_mask;
        }
        // The stable sort merges ascending runs, such as the requests of one sender or one poll.
        words.sort();
        let count = words.len();
        for ties in words.chunk_by_mut(|left, right| left ^ right <= self.index_mask) {
            match ties.len() {
                1 => {}
                length if MAX_COMPARED_COUNT < length && length < count => self.sort_words(ties),
                _ => ties.sort_by_key(|&word| {
                    let operation = self.get_operation(word);
                    (operation.get_key(), !operation.was_parked.get())
                }),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use futures::channel::oneshot;

    use super::*;
    use crate::action::Action;
    use crate::operation::Origin;

    #[test]
    fn operations_ascend_by_key_and_keep_their_order_within_a_key() {
        for seed in 0..500 {
            let mut random = Rng::with_seed(seed);
            let (prefix_length, max_length) = (random.usize(..20), random.usize(1..20));
            let create_operation = |stamp| {
                let mut key = vec![1; prefix_length];
                key.extend((0..random.usize(..max_length)).map(|_| random.u8(..8) / 7));
                let origin = Origin::ValueReader(oneshot::channel().0);
                let operation = Operation::new(Action::ReadValue(&key), origin, stamp);
                operation.was_parked.set(random.u8(..4) == 0);
                operation
            };
            let mut operations: Vec<_> = (0..seed % 200).map(create_operation).collect();
            let list_ranks = |operations: &[Operation]| -> Vec<_> {
                let get_rank =
                    |it: &Operation| (it.get_key().to_vec(), !it.was_parked.get(), it.get_stamp());
                operations.iter().map(get_rank).collect()
            };
            let mut expected = list_ranks(&operations);
            expected.sort();
            sort_operations(&mut operations);
            assert_eq!(list_ranks(&operations), expected, "seed {seed}");
        }
    }
}
