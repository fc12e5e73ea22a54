//! The header of a node: its left link, and where its blocks are. It says nothing about entries.

use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::Pointer;

use super::checksum::{CHECKSUM_BYTES, open_record, seal_record};
use super::geometry::{HEADER_BYTES, SlotGeometry};
use super::layout::Layout;
use super::node::{Child, Node};

/// The header holds this many bytes of the low fence.
pub(crate) const LOW_BYTES: usize = 24;

const FROZEN: u8 = 1;
const REVERSED: u8 = 2;
const IRREGULAR: u8 = 4;

const _: () = assert!(CHECKSUM_BYTES + 16 + LOW_BYTES == HEADER_BYTES);

/// A valid header.
#[derive(Clone, Copy)]
pub(crate) struct Header<'a> {
    pub(crate) left: Option<Child>,
    pub(crate) level: u8,
    pub(crate) geometry: SlotGeometry,
    /// The slot of the block with the lowest keys.
    pub(crate) first_slot: usize,
    /// The first [`LOW_BYTES`] bytes of the low fence.
    pub(crate) low_prefix: &'a [u8],
    pub(crate) is_frozen: bool,
    /// The blocks descend from `first_slot`.
    pub(crate) is_reversed: bool,
    /// Interpolation between the fences does not find the blocks.
    pub(crate) is_irregular: bool,
}

/// Returns whether `image` is a leaf of the generation of `pointer`.
pub(crate) fn is_leaf(checksum_key: &ChecksumKey, pointer: Pointer, image: &[u8]) -> bool {
    Header::validate(checksum_key, pointer, image).is_some_and(|header| header.level == 0)
}

impl<'a> Header<'a> {
    /// Returns the header at the start of `bytes`, if it is whole and of the generation of `pointer`.
    #[inline]
    pub(crate) fn validate(
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        bytes: &'a [u8],
    ) -> Option<Self> {
        let body = open_record(checksum_key, pointer, 0, bytes.get(..HEADER_BYTES)?)?;
        let (link, rest) = body.split_first_chunk::<8>()?;
        let (&[level, code, first_slot, flags, low_length, ..], low) =
            rest.split_first_chunk::<8>()?;
        Some(Self {
            left: (*link != [0; 8]).then(|| Child::decode(link)),
            level,
            geometry: SlotGeometry::from_code(code)
                .filter(|it| usize::from(first_slot) < it.get_slot_count())?,
            first_slot: first_slot.into(),
            low_prefix: low.get(..low_length.into())?,
            is_frozen: flags & FROZEN != 0,
            is_reversed: flags & REVERSED != 0,
            is_irregular: flags & IRREGULAR != 0,
        })
    }

    pub(super) fn encode(
        checksum_key: &ChecksumKey,
        pointer: Pointer,
        node: &Node,
        layout: &Layout,
    ) -> [u8; HEADER_BYTES] {
        let low = &node.low[..node.low.len().min(LOW_BYTES)];
        let flags = u8::from(node.is_frozen) * FROZEN
            + u8::from(layout.is_reversed) * REVERSED
            + u8::from(layout.is_irregular) * IRREGULAR;
        let (code, first_slot) = (layout.geometry.get_code(), layout.get_slot(0));
        let mut bytes = [0; HEADER_BYTES];
        let words = bytes.as_chunks_mut().0;
        words[1] = node.left.map_or([0; 8], Child::encode);
        words[2] = [node.level, code as u8, first_slot as u8, flags, low.len() as u8, 0, 0, 0];
        bytes[HEADER_BYTES - LOW_BYTES..][..low.len()].copy_from_slice(low);
        seal_record(checksum_key, pointer, 0, &mut bytes);
        bytes
    }

    /// Returns whether `low_prefix` is known to be the whole low fence.
    pub(crate) fn has_whole_low(&self) -> bool {
        self.low_prefix.len() < LOW_BYTES
    }

    /// Returns the reference that a parent would hold if it were current.
    pub(crate) fn create_child(&self, pointer: Pointer) -> Child {
        Child::new(pointer, Some(self.geometry).filter(|_| !self.is_irregular))
    }
}
