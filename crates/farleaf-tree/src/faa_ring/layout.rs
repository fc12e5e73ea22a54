//! The addresses of the ring and the format of a slot.
//!
//! The ring occupies the end of the scratch region, which no lease of an experiment reaches. Its
//! header is on members 0 and 1, and its segments are striped over all members.

use std::ops::Range;
use std::rc::Rc;
use std::task::Context;

use farleaf_fabric::{Address, Link, Region, Ticket};
use farleaf_pool::cluster::Lease;

pub(super) const SLOT_BYTES: usize = 48;
/// A checksum of 6 bytes, the length of the key and the length of the value.
const SLOT_HEADER_BYTES: usize = 8;
const SLOT_COUNT: u64 = 1 << 18;
/// Half of the ring stays unused, so a slot outlasts the reads that have seen an older head.
pub(super) const MAX_WINDOW_SLOTS: u64 = SLOT_COUNT / 2;
const SEGMENT_SLOTS: u64 = 512;
const RESERVED_BYTES: u64 = 16 << 20;
const SLOTS_OFFSET: u64 = 4096;

/// The words of the header.
#[derive(Clone, Copy)]
pub(super) enum HeaderWord {
    /// Every slot below this position is in the tree.
    Head,
    /// Every slot below this position is reserved.
    Tail,
    /// The lease that folds the ring into the tree, or 0.
    Drainer,
}

#[derive(Clone, Copy)]
pub(super) struct Slot(pub(super) [u8; SLOT_BYTES]);

impl Slot {
    /// Returns `None` if `key` and `value` exceed a slot.
    pub(super) fn from_entry(key: &[u8], value: &[u8]) -> Option<Self> {
        let mut bytes = [0; SLOT_BYTES];
        let entry = bytes[SLOT_HEADER_BYTES..].get_mut(..key.len() + value.len())?;
        entry[..key.len()].copy_from_slice(key);
        entry[key.len()..].copy_from_slice(value);
        (bytes[6], bytes[7]) = (key.len() as u8, value.len() as u8);
        Some(Self(bytes))
    }

    fn compute_checksum(&self, position: u64) -> [u8; 8] {
        (rapidhash::v3::rapidhash_v3(&self.0[6..]) ^ position).to_le_bytes()
    }

    pub(super) fn set_checksum(&mut self, position: u64) {
        let checksum = self.compute_checksum(position);
        self.0[..6].copy_from_slice(&checksum[..6]);
    }

    pub(super) fn is_valid(&self, position: u64) -> bool {
        self.0[..6] == self.compute_checksum(position)[..6]
    }

    pub(super) fn get_key(&self) -> &[u8] {
        &self.0[SLOT_HEADER_BYTES..][..self.0[6].into()]
    }

    pub(super) fn get_value(&self) -> &[u8] {
        &self.0[SLOT_HEADER_BYTES + usize::from(self.0[6])..][..self.0[7].into()]
    }
}

/// The consecutive slots of one segment.
pub(super) struct Extent<'a> {
    pub(super) positions: Range<u64>,
    pub(super) address: Address,
    pub(super) primary: &'a Link,
    pub(super) backup: &'a Link,
}

pub(super) struct Layout(pub(super) Rc<Lease>);

impl Layout {
    fn locate_offset(&self, offset: u64) -> Address {
        let size = u64::from(self.0.scratch_slot_count) * u64::from(self.0.scratch_slot_bytes);
        Address { region: Region::Scratch, offset: size - RESERVED_BYTES + offset }
    }

    pub(super) fn locate_word(&self, word: HeaderWord) -> Address {
        self.locate_offset(word as u64 * 8)
    }

    /// Returns the links to the primary and the backup of the header.
    pub(super) fn get_header_links(&self) -> [&Link; 2] {
        [&self.0.links[0], &self.0.links[1]]
    }

    pub(super) fn read_header(&self) -> Ticket {
        self.get_header_links()[0].read(self.locate_word(HeaderWord::Head), 24)
    }

    pub(super) fn split_range(&self, positions: Range<u64>) -> impl Iterator<Item = Extent<'_>> {
        let links = &self.0.links;
        (positions.start / SEGMENT_SLOTS..positions.end.div_ceil(SEGMENT_SLOTS)).map(
            move |number| {
                let start = positions.start.max(number * SEGMENT_SLOTS);
                let member = (number % (SLOT_COUNT / SEGMENT_SLOTS)) as usize;
                Extent {
                    positions: start..positions.end.min((number + 1) * SEGMENT_SLOTS),
                    address: self
                        .locate_offset(SLOTS_OFFSET + start % SLOT_COUNT * SLOT_BYTES as u64),
                    primary: &links[member % links.len()],
                    backup: &links[(member + 1) % links.len()],
                }
            },
        )
    }
}

/// Returns whether all `tickets` have succeeded. Otherwise it registers the waker of `context`.
pub(super) fn poll_tickets<'a>(
    tickets: impl IntoIterator<Item = &'a Ticket>,
    context: &mut Context<'_>,
) -> bool {
    tickets.into_iter().all(|ticket| ticket.poll_completion(context) && ticket.get_data().is_some())
}

/// Returns the word at `index` of a successful `ticket`.
pub(super) fn get_word(ticket: &Ticket, index: usize) -> u64 {
    u64::from_le_bytes(ticket.get_data().expect("the ticket has succeeded").as_chunks().0[index])
}
