//! The order in which operations are routed and evaluated, and in which a long queue is cut.

use smallvec::SmallVec;

use crate::key::{count_common_bytes, get_coordinate};
use crate::operation::Operation;

/// Up to this many operations are sorted without an allocation for their order.
const INLINE_COUNT: usize = 32;
/// Up to this many operations whose words tie are sorted by their whole keys.
const MAX_COMPARED_COUNT: usize = 4;
/// The words may start with this many bytes of the prefix that all keys share.
const SPARE_BYTES: usize = 1;
const PREFETCH_DISTANCE: usize = 24;
/// This many numbers are distributed over buckets, which takes about as long as merging four runs of them.
const MIN_DISTRIBUTED_COUNT: usize = 96;
/// An insertion sort finishes that if an average number follows at most this many others into its bucket.
const MAX_MEAN_RANK: usize = 4;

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
    if indexes.clone().is_sorted() {
        return;
    }
    let (mut unsorted, count) = (Vec::with_capacity(operations.capacity()), operations.len());
    std::mem::swap(operations, &mut unsorted);
    #[expect(unsafe_code, reason = "a list of options would take two more passes")]
    // SAFETY: The sorter only reorders the words and keeps their indexes, so `indexes` has each one below `count`
    // once. Each operation is thus moved once, and `unsorted` no longer drops it.
    unsafe {
        unsorted.set_len(0);
        operations.extend(indexes.map(|index| {
            debug_assert!(index < count);
            unsorted.as_ptr().add(index).read()
        }));
    }
}

/// Sorts `numbers`. Those of a run of keys are spread evenly, so their high bits nearly determine their order.
fn sort_numbers(numbers: &mut [u64]) {
    if numbers.len() < MIN_DISTRIBUTED_COUNT || numbers.is_sorted() {
        // The stable sort merges ascending runs, such as the requests of one sender or one poll.
        return numbers.sort();
    }
    let (min, max) =
        numbers.iter().fold((u64::MAX, 0), |(min, max), &it| (min.min(it), max.max(it)));
    let shift = (max - min).ilog2().saturating_sub(numbers.len().ilog2());
    let get_bucket = |number: u64| ((number - min) >> shift) as usize;
    let (mut starts, mut rank_sum) = (vec![0_u32; get_bucket(max) + 1], 0);
    for &number in &*numbers {
        rank_sum += starts[get_bucket(number)] as usize;
        starts[get_bucket(number)] += 1;
    }
    if rank_sum > MAX_MEAN_RANK * numbers.len() {
        return numbers.sort();
    }
    starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    let mut distributed = vec![0; numbers.len()];
    for &number in &*numbers {
        let start = &mut starts[get_bucket(number)];
        distributed[*start as usize] = number;
        *start += 1;
    }
    // The two highest numbers so far stay in registers, so only a number below both takes a branch.
    let (mut lower, mut upper) =
        (distributed[0].min(distributed[1]), distributed[0].max(distributed[1]));
    for (end, &number) in distributed[2..].iter().enumerate() {
        let lowest = lower.min(number);
        (lower, upper) = (upper.min(lower.max(number)), upper.max(number));
        let mut index = end;
        while index > 0 && numbers[index - 1] > lowest {
            numbers[index] = numbers[index - 1];
            index -= 1;
        }
        numbers[index] = lowest;
    }
    *numbers.last_chunk_mut().expect("numbers has more than two") = [lower, upper];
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

    /// Stores the bits of each key after `skip_count` bytes in its word. Returns how many bytes all share with `first_key`.
    #[inline]
    fn load_coordinates(&self, words: &mut [u64], first_key: &[u8], skip_count: usize) -> usize {
        let mut common_count = first_key.len();
        for index in 0..words.len() {
            if let Some(&later) = words.get(index + PREFETCH_DISTANCE) {
                self.get_operation(later).prefetch_message();
            }
            let (word, key) = (words[index], self.get_operation(words[index]).get_key());
            common_count = common_count.min(count_common_bytes(first_key, key));
            words[index] =
                get_coordinate(key, skip_count) & !self.index_mask | word & self.index_mask;
        }
        common_count
    }

    /// Sorts `words`, whose indexes ascend. Those that tie, such as the keys of one depot among those of many,
    /// have a longer common prefix and are sorted again.
    fn sort_words(&self, words: &mut [u64]) {
        let get_key = |word| self.get_operation(word).get_key();
        let (first_key, last_key) = (get_key(words[0]), get_key(words[words.len() - 1]));
        // The prefix of all keys is usually about that of two, so one pass loads them.
        let mut skip_count = count_common_bytes(first_key, last_key).saturating_sub(SPARE_BYTES);
        loop {
            let common_count = self.load_coordinates(words, first_key, skip_count);
            if (skip_count..=skip_count + SPARE_BYTES).contains(&common_count) {
                break;
            }
            skip_count = common_count;
        }
        sort_numbers(words);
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
    fn numbers_ascend_however_they_are_spread() {
        for seed in 0..500 {
            let mut random = Rng::with_seed(seed);
            let (max, outlier_count) = (u64::MAX >> random.u32(..64), random.usize(..3));
            let mut numbers: Vec<_> = (0..seed).map(|_| random.u64(..=max)).collect();
            numbers.extend((0..outlier_count).map(|_| random.u64(..=max.saturating_mul(4))));
            let mut expected = numbers.clone();
            expected.sort();
            sort_numbers(&mut numbers);
            assert_eq!(numbers, expected, "seed {seed}");
        }
    }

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
