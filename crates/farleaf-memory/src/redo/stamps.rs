//! The *stamp* of a granule of memory is the log position that must be durable before a client may use
//! its bytes.

use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::{AtomicU64, fence};

use farleaf_fabric::{Address, Region};

const GRANULE_BYTES: u64 = 512;
const LINE_GRANULES: u64 = 8;
/// All pages share `1 << LINE_BITS` cache lines of stamps. A collision only delays a read.
const LINE_BITS: u32 = 13;

/// The stamps of consecutive granules.
#[repr(align(64))]
struct Line([AtomicU64; LINE_GRANULES as usize]);

pub(super) struct Stamps {
    lines: Box<[Line]>,
    /// The lowest stamp of the whole scratch region. Zeroing a slot would otherwise raise 4,096 stamps.
    scratch_stamp: AtomicU64,
}

impl Stamps {
    pub(super) fn new(position: u64) -> Self {
        let create_line = |_| Line(std::array::from_fn(|_| position.into()));
        Self {
            lines: (0..1 << LINE_BITS).map(create_line).collect(),
            scratch_stamp: position.into(),
        }
    }

    /// It must precede the store of those bytes.
    #[inline]
    pub(super) fn raise_stamps(&self, address: Address, length: usize, position: u64) {
        self.list_stamps(address, length).for_each(|stamp| _ = stamp.fetch_max(position, Relaxed));
        fence(Release);
    }

    /// It must precede the zeroing of a slot.
    pub(super) fn raise_scratch_stamp(&self, position: u64) {
        self.scratch_stamp.store(position, Relaxed);
        fence(Release);
    }

    /// It must follow the load of those bytes, and an acquire fence.
    #[inline]
    pub(super) fn get_max_stamp(&self, address: Address, length: usize) -> u64 {
        let is_scratch = address.region == Region::Scratch;
        let region_stamp = if is_scratch { self.scratch_stamp.load(Relaxed) } else { 0 };
        let stamps = self.list_stamps(address, length).map(|stamp| stamp.load(Relaxed));
        stamps.fold(region_stamp, u64::max)
    }

    #[inline]
    fn list_stamps(&self, address: Address, length: usize) -> impl Iterator<Item = &AtomicU64> {
        let start = address.offset | (address.region as u64) << 48;
        (start / GRANULE_BYTES..(start + length as u64).div_ceil(GRANULE_BYTES)).map(|granule| {
            let hash = (granule / LINE_GRANULES).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            &self.lines[(hash >> (64 - LINE_BITS)) as usize].0[(granule % LINE_GRANULES) as usize]
        })
    }
}
