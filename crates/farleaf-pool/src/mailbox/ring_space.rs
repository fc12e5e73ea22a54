//! The pages of the rings in one scratch slot.
//!
//! A ring gets a share that suits the number of leases at that time. If more leases arrive and pages get
//! scarce, the oversized rings move to smaller ones. The others always fit: those of answers take at most
//! half of the slot or one page each, and those of requests a quarter or one page each.

use std::ops::Range;

use super::ring::Ring;
use crate::scratch::Channel;

const MAX_RING_PAGES: usize = 1024;
/// Rings of several pages leave this fraction of all pages to the streams that start before any has shrunk.
const RESERVE_DIVISOR: usize = 8;
/// A ring takes at most this fraction of the free pages.
const FREE_DIVISOR: usize = 8;

/// Returns the pages that each of `peer_count` rings gets in a slot of `page_count` pages.
pub(super) fn compute_share(page_count: usize, peer_count: usize) -> usize {
    1 << (page_count / (2 * peer_count.max(1))).clamp(1, MAX_RING_PAGES).ilog2()
}

/// The free pages of this lease's scratch slot on one member.
pub(super) struct RingSpace {
    is_free: Vec<bool>,
    free_count: usize,
    reserved_count: usize,
}

impl RingSpace {
    pub(super) fn new(pages: Range<usize>) -> Self {
        Self {
            is_free: (0..pages.end).map(|page| pages.contains(&page)).collect(),
            free_count: pages.len(),
            reserved_count: pages.len() / RESERVE_DIVISOR,
        }
    }

    fn is_scarce(&self) -> bool {
        self.free_count < 2 * self.reserved_count
    }

    /// Returns the pages above which one of `peer_count` rings of `channel` is oversized.
    fn get_max_pages(&self, channel: Channel, peer_count: usize) -> usize {
        let is_halved = channel == Channel::Requests && self.is_scarce();
        compute_share(self.is_free.len(), peer_count << usize::from(is_halved))
    }

    /// Returns the ring that [`RingSpace::allocate`] would take.
    fn find_ring(&self, channel: Channel, peer_count: usize) -> Option<Ring> {
        let available_count =
            self.free_count.saturating_sub(self.reserved_count).min(self.free_count / FREE_DIVISOR);
        let page_count = self.get_max_pages(channel, peer_count).min(available_count.max(1));
        (0..=page_count.min(self.free_count).checked_ilog2()?).rev().find_map(|shift| {
            let is_available = |pages: &[bool]| pages.iter().all(|&is_free| is_free);
            let first_page = self.is_free.chunks_exact(1 << shift).position(is_available)? << shift;
            Some(Ring { first_page, page_count: 1 << shift })
        })
    }

    /// Allocates one of `peer_count` rings of `channel`, unless no page is free.
    pub(super) fn allocate(&mut self, channel: Channel, peer_count: usize) -> Option<Ring> {
        let ring = self.find_ring(channel, peer_count)?;
        self.is_free[ring.first_page..][..ring.page_count].fill(false);
        self.free_count -= ring.page_count;
        Some(ring)
    }

    pub(super) fn free(&mut self, ring: Ring) {
        self.is_free[ring.first_page..][..ring.page_count].fill(true);
        self.free_count += ring.page_count;
    }

    /// Returns whether others need the pages of `ring`.
    pub(super) fn should_shrink(&self, ring: Ring, channel: Channel, peer_count: usize) -> bool {
        self.is_scarce() && ring.page_count > self.get_max_pages(channel, peer_count)
    }

    /// Returns whether a ring of four times the size of `ring` is available.
    pub(super) fn can_grow(&self, ring: Ring, channel: Channel, peer_count: usize) -> bool {
        let page_count = 4 * ring.page_count;
        self.get_max_pages(channel, peer_count) >= page_count
            && self.find_ring(channel, peer_count).is_some_and(|it| it.page_count >= page_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scratch::MAX_PAGES;

    /// The 4,096 leases of a memory server arrive one by one, and half of them have one home.
    #[test]
    fn every_stream_gets_a_ring_once_the_oversized_ones_have_shrunk() {
        for first_count in [1, 10, 200, 1600] {
            let (mut space, mut rings) = (RingSpace::new(897..MAX_PAGES as usize), Vec::new());
            for index in 0..4096 {
                let count_peers = |channel| match channel {
                    Channel::Answers => first_count.max(index + 1),
                    Channel::Requests => first_count.max(index + 1) / 2 + 1,
                };
                for channel in Channel::ALL.into_iter().skip(index % 2) {
                    let ring = space.allocate(channel, count_peers(channel)).or_else(|| {
                        for (ring, channel) in &mut rings {
                            if space.should_shrink(*ring, *channel, count_peers(*channel)) {
                                space.free(*ring);
                                *ring = space.allocate(*channel, count_peers(*channel)).unwrap();
                            }
                        }
                        space.allocate(channel, count_peers(channel))
                    });
                    rings.push((ring.expect("a page is free"), channel));
                }
            }
            let mut pages: Vec<_> = rings
                .iter()
                .flat_map(|(ring, _)| (ring.first_page..).take(ring.page_count))
                .collect();
            pages.sort_unstable();
            assert!(pages[0] >= 897 && pages.is_sorted_by(|left, right| left < right));
        }
    }
}
