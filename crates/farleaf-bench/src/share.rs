//! The entries of a workload, and their division among the generators.

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

use crate::hash::HashStream;

/// The position of an entry. Within a depot, key order equals index order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct EntryId {
    pub(crate) depot: u16,
    pub(crate) index: u64,
}

/// One generator among all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Share {
    pub(crate) index: u64,
    pub(crate) count: u64,
}

impl Share {
    /// Returns the first index from `entry` on whose writes this generator sends.
    #[inline]
    pub(crate) fn find_own_index(self, entry: EntryId) -> u64 {
        let owner = self.get_owner(entry);
        entry.index + self.index + if owner > self.index { self.count } else { 0 } - owner
    }

    #[inline]
    pub(crate) fn get_owner(self, entry: EntryId) -> u64 {
        (u64::from(entry.depot) + entry.index) % self.count
    }

    pub(crate) fn create_random(self, seed: u64) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::seed_from_u64(HashStream::new(!seed, self.index).get_word(0))
    }
}
