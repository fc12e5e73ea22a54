//! Random counts, and listings of keys that any worker continues.

use farleaf_tree::{KeyRange, Request};

use super::{Workload, choose};

impl Workload {
    /// Lets a later request read the page of the listing of `range` that begins at `cursor`.
    pub(crate) fn continue_listing(&mut self, range: KeyRange, cursor: u64) {
        self.open_listings.push((range, cursor));
    }

    /// Returns a count or a page of a listing, or `None` if the next request is of another kind.
    pub(super) fn generate_enumeration(&mut self) -> Option<Request> {
        let percent = self.atomic_shape.enumeration_percent;
        (percent > 0 && self.random.u8(..100) < percent).then_some(())?;
        let partition = self.random.u8(..self.shape.partition_count);
        let (range, cursor) = match self.open_listings.pop() {
            Some(listing) => listing,
            None => (self.generate_range(partition, 2), 0),
        };
        Some(match cursor == 0 && self.random.bool() {
            true => Request::Count { range, exact_limit: choose(&mut self.random, &[0, u64::MAX]) },
            false => Request::ListKeys {
                range,
                cursor,
                min_count: choose(&mut self.random, &[1, 30, 300]),
            },
        })
    }
}
