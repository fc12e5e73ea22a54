//! A posted read of a leaf, and what its blocks say about a probe.

use std::cmp::Ordering;
use std::ops::Range;
use std::task::Context;

use farleaf_fabric::SeededBug;
use farleaf_pool::PendingRead;
use farleaf_pool::layout::NodeId;

use super::Reader;
use super::guess::{Demand, Guess, get_unit};
use crate::format::block::Block;
use crate::key::Probe;
use crate::routes::window::{Extent, Search, align_extent};

#[derive(Clone)]
pub(super) struct Attempt {
    pub(super) guess: Guess,
    units: Range<u8>,
    pub(super) read: PendingRead,
    /// A separate read of the first block, for its link.
    link_read: Option<PendingRead>,
    /// The leaf was reached by a left link that this request has read.
    pub(super) is_via_link: bool,
}

/// The bytes of an extent of a leaf.
pub(super) struct View<'a> {
    pub(super) extent: Extent,
    pub(super) bytes: &'a [u8],
}

/// What an attempt has returned.
pub(super) struct Reply<'a> {
    pub(super) attempt: &'a Attempt,
    pub(super) main: View<'a>,
    pub(super) link: Option<View<'a>>,
}

impl Attempt {
    #[inline]
    pub(super) fn get_extent(&self) -> Extent {
        let units = self.units.start.into()..self.units.end.into();
        Extent { pointer: self.guess.child.pointer, units }
    }

    /// As [`PendingRead::poll_data`].
    #[inline(always)]
    pub(super) fn poll_reply(&self, context: &mut Context<'_>) -> Option<Reply<'_>> {
        let main = View { extent: self.get_extent(), bytes: self.read.poll_data(context)? };
        let link = match &self.link_read {
            Some(read) => Some(View {
                extent: align_extent(self.guess.child, 0..1),
                bytes: read.poll_data(context)?,
            }),
            None => None,
        };
        Some(Reply { attempt: self, main, link })
    }

    #[inline]
    pub(super) fn prefetch_reply(&self) {
        self.read.prefetch_data();
        self.link_read.as_ref().inspect(|read| read.prefetch_data());
    }
}

impl<'a> Reply<'a> {
    /// Returns the view that starts at unit 0, if any.
    fn get_first_view(&self) -> Option<&View<'a>> {
        self.link.as_ref().or(Some(&self.main).filter(|view| view.extent.units.start == 0))
    }

    /// Returns the block at the guessed position, if it covers `probe`.
    #[inline(always)]
    pub(super) fn get_guessed_block(&self, probe: Probe<'_>) -> Option<(usize, Block<'a>)> {
        let Guess { position, child, .. } = self.attempt.guess;
        let unit = get_unit(position) >> child.size_shift << child.size_shift;
        Some((unit, self.main.extent.get_covering_block(self.main.bytes, unit, probe)?))
    }

    /// Looks for the block that covers `probe`, and returns the view that decides.
    pub(super) fn search(&self, probe: Probe<'_>) -> (Search<'a>, &View<'a>) {
        let search = self.main.extent.search(self.main.bytes, probe);
        if let (Search::Outside(Ordering::Less) | Search::Unknown, Some(link)) =
            (&search, &self.link)
            && let search @ (Search::Found(..) | Search::Left(..)) =
                link.extent.search(link.bytes, probe)
        {
            return (search, link);
        }
        (search, &self.main)
    }
}

impl Reader {
    #[inline(always)]
    pub(super) fn post_attempt(&self, guess: Guess, demand: Demand, is_via_link: bool) -> Attempt {
        self.post_units(guess, self.choose_units(&guess, demand), is_via_link)
    }

    #[inline(always)]
    pub(super) fn post_units(
        &self,
        guess: Guess,
        (units, needs_link): (Range<usize>, bool),
        is_via_link: bool,
    ) -> Attempt {
        let (mut extent, mut link_read) = (align_extent(guess.child, units), None);
        if needs_link {
            let first = align_extent(guess.child, 0..1);
            if extent.units.start > first.units.end {
                link_read = Some(first.post_read(&self.session));
            } else {
                extent.units.start = 0;
            }
        }
        let units = extent.units.start as u8..extent.units.end as u8;
        Attempt { guess, units, read: extent.post_read(&self.session), link_read, is_via_link }
    }

    /// Returns whether a reader may answer from `block`.
    ///
    /// A frozen leaf may have been absorbed and changed in its sibling since. A left link to it
    /// proves that it had not been when the link was read.
    #[inline]
    pub(super) fn is_current(&self, block: &Block<'_>, is_via_link: bool) -> bool {
        block.get_level() == 0
            && (!block.is_frozen()
                || is_via_link
                || self.fabric.has_bug(SeededBug("read-frozen-node")))
    }

    /// Updates the hint of `tail` from a read of that leaf, or of one that it has shed.
    pub(super) fn record_tail_read(&self, tail: NodeId, reply: &Reply<'_>) {
        let View { extent, bytes } = &reply.main;
        let first = reply.get_first_view().and_then(|view| view.extent.get_block(view.bytes, 0));
        let last_unit = extent.units.end - (1 << reply.attempt.guess.child.size_shift);
        let is_in_tail = extent.pointer.node == tail && last_unit > 0;
        let later =
            is_in_tail.then(|| Some((last_unit, extent.get_block(bytes, last_unit)?))).flatten();
        let nodes = [tail, extent.pointer.node];
        self.tails.borrow_mut().record_read(nodes, first, later, self.fabric.get_time());
    }
}
