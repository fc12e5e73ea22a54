//! The keys and values of one depot, and the inverse: from a key or a time to an entry.

use farleaf::Bytes;

use crate::hash::{HashStream, mix};
use crate::workload::ParcelMix;

/// The timestamp of tick 0, in microseconds.
const FIRST_TIMESTAMP: u64 = 1_800_000_000_000_000;
/// The size of the depot prefix and the timestamp.
const PREFIX_BYTES: usize = 10;
/// The size of the prefix and the ordered part of the parcel id.
const MIN_KEY_BYTES: usize = PREFIX_BYTES + 8;

/// Entry `i` of a depot, with the two results that everything else about it derives from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Entry {
    pub(super) index: u64,
    pub(super) hashes: HashStream,
    pub(super) tick: i64,
}

/// The entries that share a tick, and divide the 64-bit ids evenly among them.
#[derive(Clone, Copy, Debug)]
pub(super) struct TickGroup {
    tick: i64,
    first_index: u64,
    entry_count: u64,
    /// `q`, the number of ids per entry.
    id_span: u64,
}

impl TickGroup {
    pub(super) const NONE: Self = Self::for_single_entry(-1, 0);

    const fn for_single_entry(tick: i64, first_index: u64) -> Self {
        Self { tick, first_index, entry_count: 1, id_span: u64::MAX }
    }

    /// Returns the first 8 bytes of the parcel id of an entry that has its tick to itself.
    #[inline]
    pub(super) fn get_sole_id(hashes: HashStream) -> u64 {
        let word = hashes.get_word(1);
        if word == u64::MAX { 0 } else { word }
    }

    /// Returns the first 8 bytes of the parcel id of `entry`.
    #[inline]
    fn get_id(&self, entry: Entry, is_miss: bool) -> u64 {
        let reduce = |id: u64| if id < self.id_span { id } else { id % self.id_span };
        let offset = reduce(reduce(entry.hashes.get_word(1)) + u64::from(is_miss));
        (entry.index - self.first_index) * self.id_span + offset
    }
}

pub(super) struct Depot {
    pub(super) id: u16,
    pub(super) key_prefix: u16,
    /// Entries per event second.
    pub(super) rate: f64,
    prefix_hash: u64,
    resolution_us: u64,
    entries_per_tick: f64,
    parcel_id_bytes: [usize; 2],
    value_bytes: [usize; 2],
}

impl Depot {
    pub(super) fn new(workload: &ParcelMix, id: u16, weight: f64) -> Self {
        let rate = workload.event_rate * weight;
        Self {
            id,
            key_prefix: workload.get_key_prefix(id),
            rate,
            prefix_hash: mix(workload.seed.wrapping_add(id.into())),
            resolution_us: workload.timestamp_resolution_us,
            entries_per_tick: rate * workload.timestamp_resolution_us as f64 / 1e6,
            parcel_id_bytes: workload.parcel_id_bytes,
            value_bytes: workload.value_bytes,
        }
    }

    /// Returns whether most entries have a tick to themselves.
    pub(super) fn has_short_ticks(&self) -> bool {
        self.entries_per_tick <= 1.0
    }

    #[inline]
    pub(super) fn get_hashes(&self, index: u64) -> HashStream {
        HashStream::new(self.prefix_hash, index)
    }

    /// Returns the tick of an entry before it is rounded down. Conversions go through `i64`, which
    /// takes one instruction where `u64` takes several.
    #[inline]
    pub(super) fn get_exact_tick(&self, index: u64, hashes: HashStream) -> f64 {
        let ticks = (index as i64 as f64 + hashes.get_fraction(0)) / self.rate * 1e6;
        if self.resolution_us == 1 { ticks } else { ticks / self.resolution_us as i64 as f64 }
    }

    #[inline]
    pub(super) fn get_entry(&self, index: u64) -> Entry {
        let hashes = self.get_hashes(index);
        Entry { index, hashes, tick: self.get_exact_tick(index, hashes) as i64 }
    }

    /// Returns the first index whose tick is at least `tick`.
    fn find_first_index(&self, tick: i64) -> u64 {
        // Entry `i` lies in `[i, i + 1) / entries_per_tick`. The factor outweighs rounding errors.
        let mut index = (tick as f64 * self.entries_per_tick * (1.0 - 1e-14)) as u64;
        while self.get_entry(index).tick < tick {
            index += 1;
        }
        index
    }

    fn get_tick_time(&self, tick: i64) -> f64 {
        tick as f64 * self.resolution_us as f64 / 1e6
    }

    /// Returns the first tick whose time is at least `time`.
    pub(super) fn find_tick_at(&self, time: f64) -> i64 {
        let tick = (time.max(0.0) * 1e6 / self.resolution_us as f64) as i64;
        tick + i64::from(self.get_tick_time(tick) < time)
    }

    /// Returns the first index whose timestamp is at least `time`.
    pub(super) fn find_first_at(&self, time: f64) -> u64 {
        if time <= 0.0 { 0 } else { self.find_first_index(self.find_tick_at(time)) }
    }

    /// Returns the first index whose timestamp is above `time`.
    pub(super) fn find_first_after(&self, time: f64) -> u64 {
        self.find_first_at(time.next_up())
    }

    /// Returns the group of `tick`, on the assumption that it has an entry.
    #[inline]
    fn get_group(&self, tick: i64) -> TickGroup {
        // Most ticks lie inside the interval of a single index, which takes no hash to establish.
        let start = tick as f64 * self.entries_per_tick;
        let first_index = (start * (1.0 - 1e-14)) as i64;
        if (start + self.entries_per_tick) * (1.0 + 1e-14) < first_index as f64 + 1.0 {
            return TickGroup::for_single_entry(tick, first_index as u64);
        }
        self.find_group(tick)
    }

    fn find_group(&self, tick: i64) -> TickGroup {
        let first_index = self.find_first_index(tick);
        match self.find_first_index(tick.saturating_add(1)) - first_index {
            0 | 1 => TickGroup::for_single_entry(tick, first_index),
            entry_count => {
                TickGroup { tick, first_index, entry_count, id_span: u64::MAX / entry_count }
            }
        }
    }

    #[inline]
    fn encode_prefix(&self, tick: i64, key: &mut [u8]) {
        let timestamp =
            FIRST_TIMESTAMP.wrapping_add((tick as u64).wrapping_mul(self.resolution_us));
        key[..2].copy_from_slice(&self.key_prefix.to_be_bytes());
        key[2..PREFIX_BYTES].copy_from_slice(&timestamp.to_be_bytes());
    }

    /// Returns the prefix that the keys of `tick` share.
    pub(super) fn create_tick_prefix(&self, tick: i64) -> Bytes {
        let mut prefix = [0; PREFIX_BYTES];
        self.encode_prefix(tick, &mut prefix);
        Bytes::from_slice(&prefix)
    }

    #[inline]
    pub(super) fn create_key(&self, entry: Entry, is_miss: bool) -> Bytes {
        let mut key =
            create_zeroed(PREFIX_BYTES + entry.hashes.get_length(2, self.parcel_id_bytes));
        let (head, tail) = key.split_at_mut(MIN_KEY_BYTES);
        self.encode_prefix(entry.tick, head);
        // An entry that is more than a tick from both ends of its interval shares its tick with none.
        let is_alone = (entry.hashes.get_fraction(0) - 0.5).abs() + self.entries_per_tick < 0.499;
        let group = match is_alone {
            true => TickGroup::for_single_entry(entry.tick, entry.index),
            false => self.get_group(entry.tick),
        };
        let id = group.get_id(entry, is_miss);
        head[PREFIX_BYTES..].copy_from_slice(&id.to_be_bytes());
        entry.hashes.fill_bytes(16, tail);
        key
    }

    /// Returns the tick of `key` and the first 8 bytes of its parcel id.
    #[inline]
    pub(super) fn parse_key(&self, key: &[u8]) -> Option<(i64, u64)> {
        let (prefix, rest) = key.split_first_chunk()?;
        let (timestamp, rest) = rest.split_first_chunk()?;
        let id = u64::from_be_bytes(*rest.first_chunk()?);
        let mut tick = u64::from_be_bytes(*timestamp).wrapping_sub(FIRST_TIMESTAMP);
        // The bound, 140 years, keeps the search for the group of a corrupt timestamp short.
        if u16::from_be_bytes(*prefix) != self.key_prefix || tick >= 1 << 52 {
            return None;
        }
        if self.resolution_us != 1 {
            tick = tick.is_multiple_of(self.resolution_us).then(|| tick / self.resolution_us)?;
        }
        Some((tick as i64, id))
    }

    /// Returns the entry with `tick` and `id`. `group` caches the group of the previous call.
    pub(super) fn find_entry(&self, tick: i64, id: u64, group: &mut TickGroup) -> Option<Entry> {
        if group.tick != tick {
            *group = self.get_group(tick);
        }
        let position = if group.entry_count == 1 { 0 } else { id / group.id_span };
        let entry = self.get_entry(group.first_index + position);
        (entry.tick == tick && group.get_id(entry, false) == id).then_some(entry)
    }

    /// Returns whether `key` has the length and the last bytes of the key of `entry`.
    #[inline]
    pub(super) fn matches_key_tail(&self, entry: Entry, key: &[u8]) -> bool {
        key.len() == PREFIX_BYTES + entry.hashes.get_length(2, self.parcel_id_bytes)
            && (key.len() == MIN_KEY_BYTES || entry.hashes.matches_bytes(16, key, MIN_KEY_BYTES))
    }

    #[inline]
    pub(super) fn create_value(&self, entry: Entry, version: u8) -> Bytes {
        let position = get_value_position(version);
        let mut value = create_zeroed(entry.hashes.get_length(position, self.value_bytes));
        value[0] = version;
        entry.hashes.fill_bytes(position + 1, &mut value[1..]);
        value
    }

    /// Returns `v` if `value` is `value(v)` of the entry with `hashes`.
    #[inline(always)]
    pub(super) fn identify_value(&self, hashes: HashStream, value: &[u8]) -> Option<u8> {
        let version = *value.first()?;
        let position = get_value_position(version);
        let is_match = value.len() == hashes.get_length(position, self.value_bytes)
            && hashes.matches_bytes(position + 1, value, 1);
        is_match.then_some(version)
    }
}

#[inline]
fn get_value_position(version: u8) -> u64 {
    1024 * (u64::from(version) + 1)
}

#[inline]
fn create_zeroed(length: usize) -> Bytes {
    const INLINE: [u8; 24] = [0; 24];
    if length <= INLINE.len() {
        Bytes::from_buf_and_len(INLINE, length)
    } else {
        Bytes::from_vec(vec![0; length])
    }
}
