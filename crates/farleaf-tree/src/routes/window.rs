//! A posted read of a part of a node.

use std::ops::Range;

use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::NODE_BYTES;
use farleaf_pool::{PendingRead, Session};

use crate::format::geometry::HEADER_BYTES;
use crate::format::node::Child;
use crate::format::view::View;

/// The bytes of a node that one `READ` returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Window {
    pub(crate) child: Child,
    start: u16,
    end: u16,
}

impl Window {
    pub(crate) fn for_node(child: Child) -> Self {
        Self { child, start: 0, end: NODE_BYTES as u16 }
    }

    pub(crate) fn for_header(child: Child) -> Self {
        Self { child, start: 0, end: HEADER_BYTES as u16 }
    }

    /// Returns the header of `child` and its slots up to `last_slot`.
    pub(crate) fn for_header_and_slots(child: Child, last_slot: usize) -> Self {
        Self { start: 0, ..Self::for_slots(child, 0..last_slot + 1) }
    }

    /// Returns the whole node if `child` has no geometry, or has none of `slots`.
    #[inline]
    pub(crate) fn for_slots(child: Child, slots: Range<usize>) -> Self {
        let Some(geometry) =
            child.geometry.filter(|it| slots.start < slots.end.min(it.get_slot_count()))
        else {
            return Self::for_node(child);
        };
        let end = geometry.get_offset(slots.end.min(geometry.get_slot_count()));
        Self { child, start: geometry.get_offset(slots.start) as u16, end: end as u16 }
    }

    /// Extends the window to the header if that is adjacent.
    #[inline]
    pub(crate) fn include_adjacent_header(self) -> Self {
        if usize::from(self.start) == HEADER_BYTES { Self { start: 0, ..self } } else { self }
    }

    /// Returns the offset and the length.
    #[inline]
    pub(crate) fn get_bytes(&self) -> (usize, usize) {
        (self.start.into(), (self.end - self.start).into())
    }

    pub(crate) fn has_header(&self) -> bool {
        self.start == 0
    }

    pub(crate) fn is_whole_node(&self) -> bool {
        usize::from(self.end - self.start) == NODE_BYTES
    }

    #[inline]
    pub(crate) fn post_read(self, session: &Session) -> WindowRead {
        let (offset, length) = self.get_bytes();
        WindowRead { window: self, read: session.read(self.child.pointer.node, offset, length) }
    }

    /// Returns the view of `bytes`, which were read from this window.
    #[inline(always)]
    pub(crate) fn create_view<'a>(
        &self,
        checksum_key: &'a ChecksumKey,
        bytes: &'a [u8],
    ) -> View<'a> {
        View::new(checksum_key, self.child, self.start.into(), bytes)
    }
}

/// A window and its read.
#[derive(Clone)]
pub(crate) struct WindowRead {
    pub(crate) window: Window,
    pub(crate) read: PendingRead,
}

impl WindowRead {
    /// Returns the index of the member that the bytes are expected from.
    #[inline]
    pub(crate) fn get_member(&self, session: &Session) -> usize {
        let get_primary = || session.get_primary_index(self.window.child.pointer.node);
        self.read.get_backup_index().unwrap_or_else(get_primary)
    }
}
