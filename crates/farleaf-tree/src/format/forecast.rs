//! The forecast of a tail: the fences and the nodes of the leaves that it will split off.
//!
//! Keys are *coordinates* here: the eight bytes after a prefix that the keys of the run share. A
//! *position* counts leaves from the start of the forecast.
//!
//! A forecast is a hint. Its nodes are linked in its order or never, so a left link of the tail that
//! names one of them proves that those before it have been linked too.

use std::ops::RangeInclusive;

use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::{NodeId, Pointer};
use smallvec::SmallVec;

use super::checksum::{CHECKSUM_BYTES, open_record, seal_record};
use super::geometry::{FORECAST_BYTES, FORECAST_OFFSET, SlotGeometry};
use crate::request::MAX_KEY_BYTES;

pub(crate) const MAX_EXTENT_COUNT: usize = 6;
const FIXED_BYTES: usize = 16;
const EXTENT_BYTES: usize = 12;
/// A flag in the byte of the geometry.
const RANDOM_KEYS: u8 = 128;

const _: () =
    assert!(CHECKSUM_BYTES + FIXED_BYTES + MAX_EXTENT_COUNT * EXTENT_BYTES <= FORECAST_BYTES);

/// A span has 9 to 16 significant bits, followed by zero bytes. Its fences are then short, and the
/// width of a forecast does not overflow.
const SPANS: RangeInclusive<u64> = 1 << 8..=1 << 52;

fn get_span_shift(span: u64) -> u32 {
    (span.ilog2() / 8 - 1) * 8
}

/// Returns the power of 256 of which the fences for `span` are multiples.
pub(crate) fn get_span_unit(span: u64) -> u64 {
    1 << get_span_shift(span)
}

/// Returns the nearest span below `span` that a forecast can hold.
pub(crate) fn round_span(span: u64) -> Option<u64> {
    SPANS.contains(&span).then(|| span >> get_span_shift(span) << get_span_shift(span))
}

/// Leaves with equal key spans, in consecutive nodes of one generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LeafExtent {
    pub(crate) first: Pointer,
    /// The difference between the fences of a leaf. It is a result of [`round_span`].
    pub(crate) span: u64,
    pub(crate) leaf_count: u8,
}

impl LeafExtent {
    #[inline]
    pub(crate) fn get_pointer(&self, index: usize) -> Pointer {
        Pointer { node: NodeId(self.first.node.0.wrapping_add(index as u32)), ..self.first }
    }

    /// Keeps the first `count` leaves, and returns the others if there are any.
    pub(crate) fn split_off(&mut self, count: usize) -> Option<Self> {
        let leaf_count =
            self.leaf_count.checked_sub(count.try_into().ok()?).filter(|&it| it > 0)?;
        self.leaf_count -= leaf_count;
        Some(Self { first: self.get_pointer(count), span: self.span, leaf_count })
    }

    #[inline]
    fn get_width(&self) -> u64 {
        self.span * u64::from(self.leaf_count)
    }
}

/// One leaf of a forecast.
#[derive(Clone, Copy)]
pub(crate) struct ForecastLeaf {
    pub(crate) pointer: Pointer,
    pub(crate) low: u64,
    pub(crate) high: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Forecast {
    /// The low fence of the first leaf.
    pub(crate) origin: u64,
    /// How fast the newest key advances.
    pub(crate) leaves_per_second: f32,
    pub(crate) prefix_length: u8,
    pub(crate) geometry: SlotGeometry,
    /// Whether the geometry and the fill are those for keys at random distances.
    pub(crate) has_random_keys: bool,
    /// The expected entries of a leaf, and how many a full one holds.
    pub(crate) leaf_entry_count: u8,
    pub(crate) leaf_capacity: u8,
    /// It is not empty.
    pub(crate) extents: SmallVec<[LeafExtent; MAX_EXTENT_COUNT]>,
}

impl Forecast {
    pub(crate) fn encode(&self, checksum_key: &ChecksumKey, tail: Pointer) -> [u8; FORECAST_BYTES] {
        assert!((1..=MAX_EXTENT_COUNT).contains(&self.extents.len()));
        let mut bytes = [0; FORECAST_BYTES];
        let (fixed, extents) = bytes[CHECKSUM_BYTES..].split_at_mut(FIXED_BYTES);
        fixed[..8].copy_from_slice(&self.origin.to_le_bytes());
        fixed[8..12].copy_from_slice(&self.leaves_per_second.to_le_bytes());
        fixed[12..].copy_from_slice(&[
            self.prefix_length,
            self.geometry.get_code() as u8 + u8::from(self.has_random_keys) * RANDOM_KEYS,
            self.leaf_entry_count,
            self.leaf_capacity,
        ]);
        for (target, extent) in
            extents.as_chunks_mut::<EXTENT_BYTES>().0.iter_mut().zip(&self.extents)
        {
            target[..8].copy_from_slice(&extent.first.to_word().to_le_bytes());
            let shift = get_span_shift(extent.span);
            debug_assert_eq!(round_span(extent.span), Some(extent.span));
            target[8..10].copy_from_slice(&((extent.span >> shift) as u16).to_le_bytes());
            target[10..].copy_from_slice(&[shift as u8, extent.leaf_count]);
        }
        seal_record(checksum_key, tail, FORECAST_OFFSET, &mut bytes);
        bytes
    }

    /// Returns the forecast in `bytes`, which were read at [`FORECAST_OFFSET`] of `tail`.
    pub(crate) fn decode(checksum_key: &ChecksumKey, tail: Pointer, bytes: &[u8]) -> Option<Self> {
        let body = open_record(checksum_key, tail, FORECAST_OFFSET, bytes.get(..FORECAST_BYTES)?)?;
        let (fixed, extents) = body.split_first_chunk::<FIXED_BYTES>()?;
        let [.., prefix_length, code, leaf_entry_count, leaf_capacity] = *fixed;
        let decode_extent = |bytes: &[u8; EXTENT_BYTES]| {
            let first = Pointer::from_word(u64::from_le_bytes(*bytes.first_chunk()?));
            let [.., low, high, shift, leaf_count] = *bytes;
            let span =
                round_span(u64::from(u16::from_le_bytes([low, high])).checked_shl(shift.into())?)?;
            (leaf_count > 0).then_some(LeafExtent { first, span, leaf_count })
        };
        let forecast = Self {
            origin: u64::from_le_bytes(*fixed.first_chunk()?),
            leaves_per_second: f32::from_le_bytes(*fixed[8..].first_chunk()?),
            prefix_length,
            geometry: SlotGeometry::from_code(code)?,
            has_random_keys: code & RANDOM_KEYS != 0,
            leaf_entry_count,
            leaf_capacity,
            extents: extents.as_chunks().0.iter().map_while(decode_extent).collect(),
        };
        forecast.origin.checked_add(forecast.extents.iter().map(LeafExtent::get_width).sum())?;
        let is_valid = !forecast.extents.is_empty()
            && usize::from(prefix_length) < MAX_KEY_BYTES
            && leaf_entry_count.min(leaf_capacity) > 0;
        is_valid.then_some(forecast)
    }

    pub(crate) fn get_leaf_count(&self) -> usize {
        self.extents.iter().map(|extent| usize::from(extent.leaf_count)).sum()
    }

    #[inline]
    pub(crate) fn get_leaf(&self, mut index: usize) -> Option<ForecastLeaf> {
        let mut origin = self.origin;
        for extent in &self.extents {
            if index < extent.leaf_count.into() {
                let low = origin + extent.span * index as u64;
                let high = low + extent.span;
                return Some(ForecastLeaf { pointer: extent.get_pointer(index), low, high });
            }
            (origin, index) = (origin + extent.get_width(), index - usize::from(extent.leaf_count));
        }
        None
    }

    /// Returns the position of `coordinate`, which is negative below the first leaf. Its integer part
    /// is exact within the forecast.
    #[inline]
    pub(crate) fn get_position(&self, coordinate: u64) -> f64 {
        let Some(mut distance) = coordinate.checked_sub(self.origin) else {
            return -((self.origin - coordinate) as f64) / self.extents[0].span as f64;
        };
        let (mut extents, mut leaf_count) = (&self.extents[..], 0);
        while let [extent, _, ..] = extents
            && let Some(rest) = distance.checked_sub(extent.get_width())
        {
            (distance, leaf_count) = (rest, leaf_count + u32::from(extent.leaf_count));
            extents = &extents[1..];
        }
        let (span, max_fraction) = (extents[0].span, 1.0 - 1e-9);
        let fraction = ((distance % span) as i64 as f64 / span as i64 as f64).min(max_fraction);
        f64::from(leaf_count) + (distance / span) as f64 + fraction
    }

    /// Returns the index of the leaf in the node `pointer`.
    #[inline]
    pub(crate) fn find_leaf(&self, pointer: Pointer) -> Option<usize> {
        let mut first_index = 0;
        for extent in &self.extents {
            let index = pointer.node.0.wrapping_sub(extent.first.node.0) as usize;
            if index < extent.leaf_count.into() && pointer.generation == extent.first.generation {
                return Some(first_index + index);
            }
            first_index += usize::from(extent.leaf_count);
        }
        None
    }
}
