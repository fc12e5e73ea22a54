//! The positions of the redo logs on which the results of one worker have depended.
//!
//! Each request ends with those that its link has not sent yet, and its server logs them ahead of the request.
//! So a server that loses a confirmed change is exposed by every other server with a change that followed from it.

use std::cell::{Cell, RefCell};

use crate::control::{LogPosition, StartId};
use crate::wire::{MAX_LOG_POSITIONS, encode_log_positions};

/// The highest known position of each start, for the [`MAX_LOG_POSITIONS`] that were raised last.
#[derive(Default)]
pub(crate) struct KnownPositions {
    /// Each with the `version` of its last raise, in that order.
    entries: RefCell<Vec<(u64, LogPosition)>>,
    version: Cell<u64>,
}

impl KnownPositions {
    pub(crate) fn raise_position(&self, new: LogPosition) {
        let mut entries = self.entries.borrow_mut();
        match entries.iter().rposition(|(_, known)| known.start == new.start) {
            Some(index) if entries[index].1.position >= new.position => return,
            Some(index) => _ = entries.remove(index),
            None if entries.len() == MAX_LOG_POSITIONS => _ = entries.remove(0),
            None => {}
        }
        self.version.update(|version| version + 1);
        entries.push((self.version.get(), new));
    }

    /// Returns 0 for an unknown `start`.
    pub(crate) fn get_position(&self, start: StartId) -> u64 {
        let entries = self.entries.borrow();
        entries.iter().find(|(_, known)| known.start == start).map_or(0, |it| it.1.position)
    }

    /// Appends the positions that were raised after `sent_version` to `request`, apart from that of `receiver`,
    /// and updates `sent_version`. Returns whether there were any.
    pub(crate) fn append_unsent_positions(
        &self,
        sent_version: &Cell<u64>,
        receiver: Option<StartId>,
        request: &mut Vec<u8>,
    ) -> bool {
        let (entries, sent_version) =
            (self.entries.borrow(), sent_version.replace(self.version.get()));
        let unsent = entries.iter().rev().take_while(|(version, _)| *version > sent_version);
        let positions = unsent.map(|(_, known)| *known).filter(|it| Some(it.start) != receiver);
        let has_positions = positions.clone().next().is_some();
        if has_positions {
            encode_log_positions(positions, request);
        }
        has_positions
    }
}
