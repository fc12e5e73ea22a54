//! The keys and values of one depot, and the inverse: from a key or a time to an entry.

use farleaf::{Bytes, Entries};

use super::poisson;
use crate::hash::{HashStream, mix};
use crate::workload::{ParcelMix, Spacing};

/// The timestamp of tick 0, in microseconds.
const FIRST_TIMESTAMP: u64 = 1_800_000_000_000_000;
/// This bound, 140 years, keeps the search for the group of a corrupt timestamp short.
const MAX_TIMESTAMP_OFFSET: u64 = 1 << 52;
/// The size of the depot prefix and the timestamp.
const PREFIX_BYTES: usize = 10;
/// The size of the prefix and the ordered part of the parcel id.
const MIN_KEY_BYTES: usize = PREFIX_BYTES + 8;
/// The size of the part of a value that is in an [`EntryHead`].
const VALUE_HEAD_BYTES: usize = 16;
/// `q` in a tick with two entries.
const HALF_SPAN: u64 = u64::MAX / 2;

/// Entry `i` of a depot, with the two results that everything else about it derives from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Entry {
    pub(super) index: u64,
    pub(super) hashes: HashStream,
    pub(super) tick: i64,
}

/// The first 18 bytes of a key and the first 16 of its value, as numbers.
#[derive(Clone, Copy)]
pub(super) struct EntryHead {
    pub(super) tick: i64,
    pub(super) id: u64,
    /// Padded with zeros.
    pub(super) value_words: [u64; 2],
}

/// The timestamp, the first word of the parcel id, and the first and the last word of the part of
/// a value that is in an [`EntryHead`]. All are big-endian.
pub(super) type HeadWords = [u64; 4];

/// The ids of a tick that one of its entries may have: all, the first half or the second half. It is a word, so that
/// loops over it are vectorized.
#[derive(Clone, Copy)]
struct TickShare(u64);

impl TickShare {
    #[inline(always)]
    fn new(is_shared: bool, is_second: bool) -> Self {
        Self(u64::from(is_shared) + u64::from(is_shared & is_second))
    }

    #[inline(always)]
    fn is_second(self) -> bool {
        self.0 == 2
    }

    /// Maps `hash` to an id of the share.
    #[inline(always)]
    fn reduce_id(self, hash: u64) -> u64 {
        let id_span = u64::MAX >> self.0.min(1);
        let reduce = |id: u64| if id < id_span { id } else { id - id_span };
        reduce(reduce(hash)) + if self.is_second() { HALF_SPAN } else { 0 }
    }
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
    spacing: Spacing,
    resolution_us: u64,
    entries_per_tick: f64,
    parcel_id_bytes: [usize; 2],
    value_bytes: [usize; 2],
}

impl Depot {
    #[inline(always)]
    pub(super) fn new(workload: &ParcelMix, id: u16, weight: f64) -> Self {
        let rate = workload.event_rate * weight;
        Self {
            id,
            key_prefix: workload.get_key_prefix(id),
            rate,
            prefix_hash: mix(workload.seed.wrapping_add(id.into())),
            spacing: workload.timestamp_spacing,
            resolution_us: workload.timestamp_resolution_us,
            entries_per_tick: rate * workload.timestamp_resolution_us as f64 / 1e6,
            parcel_id_bytes: workload.parcel_id_bytes,
            value_bytes: workload.value_bytes,
        }
    }

    /// Returns whether a tick overlaps the intervals of at most two indexes, rounding included.
    #[inline]
    pub(super) fn has_short_ticks(&self) -> bool {
        self.spacing == Spacing::Even && self.entries_per_tick < 0.995
    }

    /// Returns the `n` for which the time of each entry `i` is in `[i - n, i + 1 + n) / rate`.
    #[inline]
    pub(super) fn get_max_displacement(&self) -> u64 {
        match self.spacing {
            Spacing::Even => 0,
            Spacing::Poisson => poisson::MAX_DISPLACEMENT,
        }
    }

    #[inline]
    pub(super) fn get_hashes(&self, index: u64) -> HashStream {
        HashStream::new(self.prefix_hash, index)
    }

    /// Returns the tick of an evenly spaced entry before it is rounded down. Conversions go
    /// through `i64`, which takes one instruction where `u64` takes several.
    #[inline]
    fn get_exact_tick(&self, index: u64, hashes: HashStream) -> f64 {
        self.convert_to_ticks(index as i64 as f64 + hashes.get_fraction(0))
    }

    /// Returns the ticks of the entries at `indexes`, as integers.
    #[inline(always)]
    pub(super) fn get_ticks<const N: usize>(&self, indexes: &[u64; N]) -> [f64; N] {
        let mut ticks = [0.0; N];
        let pairs = ticks.iter_mut().zip(indexes);
        match self.spacing {
            Spacing::Even => pairs.for_each(|(tick, &index)| {
                *tick = self.get_exact_tick(index, self.get_hashes(index)).floor();
            }),
            Spacing::Poisson => {
                pairs.for_each(|(tick, &index)| *tick = self.get_entry(index).tick as f64);
            }
        }
        ticks
    }

    #[inline]
    fn convert_to_ticks(&self, position: f64) -> f64 {
        let ticks = position / self.rate * 1e6;
        if self.resolution_us == 1 { ticks } else { ticks / self.resolution_us as i64 as f64 }
    }

    #[inline(always)]
    pub(super) fn get_entry(&self, index: u64) -> Entry {
        let hashes = self.get_hashes(index);
        let tick = match self.spacing {
            Spacing::Even => self.get_exact_tick(index, hashes),
            Spacing::Poisson => {
                self.convert_to_ticks(poisson::get_position(self.prefix_hash, index))
            }
        };
        Entry { index, hashes, tick: tick as i64 }
    }

    /// Returns whether entry `index` is the only one with `tick`. Index 0 never is.
    #[inline(always)]
    fn is_only_entry(&self, index: u64, tick: i64) -> bool {
        let [before, own, after] = [index.saturating_sub(1), index, index + 1];
        (self.get_entry(before).tick != tick)
            & (self.get_entry(own).tick == tick)
            & (self.get_entry(after).tick != tick)
    }

    /// Returns the first index whose tick is at least `tick`.
    fn find_first_index(&self, tick: i64) -> u64 {
        // The factor outweighs rounding errors.
        let position = tick as f64 * self.entries_per_tick * (1.0 - 1e-14);
        let mut index = match self.spacing {
            Spacing::Even => position as u64,
            Spacing::Poisson => poisson::count_below(self.prefix_hash, position),
        };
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
        if self.spacing == Spacing::Even
            && (start + self.entries_per_tick) * (1.0 + 1e-14) < first_index as f64 + 1.0
        {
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
    fn get_timestamp(&self, tick: i64) -> u64 {
        FIRST_TIMESTAMP.wrapping_add((tick as u64).wrapping_mul(self.resolution_us))
    }

    /// Returns the prefix that the keys of `tick` share.
    pub(super) fn create_tick_prefix(&self, tick: i64) -> Bytes {
        join_words::<2>(self.key_prefix.into(), PREFIX_BYTES, |_| self.get_timestamp(tick))
    }

    #[inline]
    pub(super) fn create_key(&self, entry: Entry, is_miss: bool) -> Bytes {
        let is_alone = match self.spacing {
            // The entry is more than a tick from both ends of its interval.
            Spacing::Even => {
                (entry.hashes.get_fraction(0) - 0.5).abs() + self.entries_per_tick < 0.499
            }
            Spacing::Poisson => self.is_only_entry(entry.index, entry.tick),
        };
        let group = match is_alone {
            true => TickGroup::for_single_entry(entry.tick, entry.index),
            false => self.get_group(entry.tick),
        };
        let length = PREFIX_BYTES + entry.hashes.get_length(2, self.parcel_id_bytes);
        join_words::<2>(self.key_prefix.into(), length, |number| match number {
            0 => self.get_timestamp(entry.tick),
            1 => group.get_id(entry, is_miss),
            _ => entry.hashes.get_word(14 + number),
        })
    }

    /// Returns the tick of `key` and the first 8 bytes of its parcel id.
    #[inline]
    pub(super) fn parse_key(&self, key: &[u8]) -> Option<(i64, u64)> {
        let (prefix, rest) = key.split_first_chunk()?;
        let (timestamp, rest) = rest.split_first_chunk()?;
        let id = u64::from_be_bytes(*rest.first_chunk()?);
        let mut tick = u64::from_be_bytes(*timestamp).wrapping_sub(FIRST_TIMESTAMP);
        if u16::from_be_bytes(*prefix) != self.key_prefix || tick >= MAX_TIMESTAMP_OFFSET {
            return None;
        }
        if self.resolution_us != 1 {
            tick = tick.is_multiple_of(self.resolution_us).then(|| tick / self.resolution_us)?;
        }
        Some((tick as i64, id))
    }

    /// Returns the entry with `tick` and `id`.
    #[inline]
    fn find_entry(&self, tick: i64, id: u64, group: &mut TickGroup) -> Option<Entry> {
        if group.tick != tick {
            // The next entry of a page is usually a neighbor, which saves the search for its tick.
            let neighbor = match tick > group.tick {
                true => group.first_index + group.entry_count,
                false => group.first_index.saturating_sub(1),
            };
            *group = match self.spacing == Spacing::Poisson && self.is_only_entry(neighbor, tick) {
                true => TickGroup::for_single_entry(tick, neighbor),
                false => self.get_group(tick),
            };
        }
        let position = if group.entry_count == 1 { 0 } else { id / group.id_span };
        let entry = self.get_entry(group.first_index + position);
        (entry.tick == tick && group.get_id(entry, false) == id).then_some(entry)
    }

    /// Returns whether an [`EntryHead`] holds all of a key.
    #[inline]
    pub(super) fn has_short_keys(&self) -> bool {
        PREFIX_BYTES + self.parcel_id_bytes[1] == MIN_KEY_BYTES
    }

    /// Returns whether an [`EntryHead`] is all of an entry.
    #[inline]
    pub(super) fn is_head_complete(&self) -> bool {
        let [min, max] = self.value_bytes;
        self.has_short_keys() && min == max && max <= VALUE_HEAD_BYTES
    }

    /// Copies the words of an [`EntryHead`] from an entry. Returns `None` if no entry of the depot
    /// has such a prefix or such lengths.
    #[inline(always)]
    pub(super) fn load_head_words(&self, key: &[u8], value: &[u8]) -> Option<HeadWords> {
        let [min_length, max_length] = self.value_bytes;
        let key_head = key.first_chunk::<MIN_KEY_BYTES>()?;
        let value_head = value.get(..min_length.clamp(8, VALUE_HEAD_BYTES))?;
        let is_valid = (key_head[..2] == self.key_prefix.to_be_bytes())
            & (key.len() <= PREFIX_BYTES + self.parcel_id_bytes[1])
            & (min_length..=max_length).contains(&value.len());
        let words = [
            key_head[2..].first_chunk()?,
            key_head.last_chunk()?,
            value_head.first_chunk()?,
            value_head.last_chunk()?,
        ];
        is_valid.then_some(words.map(|word| u64::from_ne_bytes(*word)))
    }

    /// Returns the words that [`Depot::load_head_words`] finds in the entry with `head`.
    #[inline(always)]
    pub(super) fn encode_head(&self, head: EntryHead) -> HeadWords {
        let ([first, second], bit_count) = (head.value_words, self.count_padding_bits());
        let last = first.unbounded_shl(u64::BITS - bit_count) | second.unbounded_shr(bit_count);
        [self.get_timestamp(head.tick), head.id, first, last].map(u64::to_be)
    }

    /// Returns the number of bits of an [`EntryHead`] that are beyond the shortest value.
    #[inline]
    fn count_padding_bits(&self) -> u32 {
        8 * VALUE_HEAD_BYTES.saturating_sub(self.value_bytes[0]) as u32
    }

    /// Returns the first of the two indexes that may have `tick`, unless it may have more than two entries.
    #[inline]
    pub(super) fn find_first_candidate(&self, tick: i64) -> Option<u64> {
        let start = tick as f64 * self.entries_per_tick;
        let first = (start * (1.0 - 1e-14)) as i64;
        ((start + self.entries_per_tick) * (1.0 + 1e-14) < first as f64 + 2.0)
            .then_some(first as u64)
    }

    /// Returns the tick of the evenly spaced entry `index`, whose first hash is `fraction`.
    #[inline(always)]
    pub(super) fn get_tick(&self, index: u64, fraction: f64) -> f64 {
        self.convert_to_ticks(convert_to_float(index) + fraction).floor()
    }

    /// Returns the head of version 0 of entry `index`, in a depot with short ticks. It has no branch
    /// that depends on `index`.
    #[inline(always)]
    pub(super) fn create_head(&self, index: u64) -> EntryHead {
        let get_tick = |index| self.get_tick(index, self.get_hashes(index).get_vector_fraction(0));
        let lower_tick = get_tick(index.wrapping_sub(1));
        let ticks = [
            if index > 0 { lower_tick } else { -1.0 },
            get_tick(index),
            get_tick(index.wrapping_add(1)),
        ];
        self.assemble_head(ticks, self.get_hashes(index))
    }

    /// Returns the head of version 0 of the entry with `hashes`, from its tick and those of its neighbors.
    #[inline(always)]
    pub(super) fn assemble_head(
        &self,
        [lower_tick, tick, upper_tick]: [f64; 3],
        hashes: HashStream,
    ) -> EntryHead {
        let is_second = lower_tick == tick;
        let share = TickShare::new(is_second | (upper_tick == tick), is_second);
        let tick = convert_integer(tick) as i64;
        let id = share.reduce_id(hashes.get_word(1));
        let position = get_value_position(0);
        let (first, second) = (hashes.get_word(position + 1), hashes.get_word(position + 2));
        let mask = u64::MAX.unbounded_shl(self.count_padding_bits());
        EntryHead { tick, id, value_words: [first >> 8, (first << 56 | second >> 8) & mask] }
    }

    /// Returns the key that `head` holds all of.
    #[inline(always)]
    pub(super) fn create_head_key(&self, head: EntryHead) -> Bytes {
        let words = [self.get_timestamp(head.tick), head.id];
        join_words::<2>(self.key_prefix.into(), MIN_KEY_BYTES, |number| words[number as usize])
    }

    /// Returns the value that `head` holds all of.
    #[inline(always)]
    pub(super) fn create_head_value(&self, head: EntryHead) -> Bytes {
        let [first, second] = head.value_words;
        let words = [first, second, 0].map(u64::to_be_bytes);
        let buffer = words.as_flattened().try_into().expect("3 words");
        Bytes::from_buf_and_len(buffer, self.value_bytes[0])
    }

    /// Appends the entry that `head` is all of.
    #[inline]
    pub(super) fn append_head(&self, head: EntryHead, entries: &mut Entries) {
        entries.push(&self.create_head_key(head), &self.create_head_value(head));
    }

    /// Returns whether `key`, whose head is that of entry `index`, and `value` are its version 0.
    #[inline]
    pub(super) fn matches_insert(&self, index: u64, key: &[u8], value: &[u8]) -> bool {
        let hashes = self.get_hashes(index);
        self.matches_key_tail(hashes, key) && self.identify_value(hashes, value) == Some(0)
    }

    /// Returns the entry whose key is `key`. `group` caches the group of the previous call.
    pub(super) fn identify_key(&self, key: &[u8], group: &mut TickGroup) -> Option<Entry> {
        let (tick, id) = self.parse_key(key)?;
        self.find_entry(tick, id, group).filter(|entry| self.matches_key_tail(entry.hashes, key))
    }

    /// Returns whether `key` has the length and the last bytes of the key with `hashes`.
    #[inline]
    fn matches_key_tail(&self, hashes: HashStream, key: &[u8]) -> bool {
        key.len() == PREFIX_BYTES + hashes.get_length(2, self.parcel_id_bytes)
            && (key.len() == MIN_KEY_BYTES || hashes.matches_bytes(16, key, MIN_KEY_BYTES))
    }

    #[inline]
    pub(super) fn create_value(&self, entry: Entry, version: u8) -> Bytes {
        let position = get_value_position(version);
        let length = entry.hashes.get_length(position, self.value_bytes);
        join_words::<1>(version.into(), length, |number| {
            entry.hashes.get_word(position + 1 + number)
        })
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

/// Converts an integer below `2 ^ 52`, which is the mantissa of its sum with `2 ^ 52`. A cast would
/// saturate, and is not vectorized.
#[inline(always)]
fn convert_integer(integer: f64) -> u64 {
    (integer + (1u64 << 52) as f64).to_bits() & ((1 << 52) - 1)
}

/// Reverses [`convert_integer`].
#[inline(always)]
fn convert_to_float(integer: u64) -> f64 {
    const BASE: f64 = (1u64 << 52) as f64;
    f64::from_bits(BASE.to_bits() | integer) - BASE
}

#[inline]
fn get_value_position(version: u8) -> u64 {
    1024 * (u64::from(version) + 1)
}

/// Returns the first `length` bytes of the sequence that has the last `LEADING_BYTES` bytes of
/// `leading`, then `get_word(0)`, `get_word(1)` and so on. It stores only whole, aligned words.
#[inline(always)]
fn join_words<const LEADING_BYTES: usize>(
    leading: u64,
    length: usize,
    get_word: impl Fn(u64) -> u64,
) -> Bytes {
    let mut previous = leading;
    let mut create_word = |number: usize| {
        let is_used = LEADING_BYTES + 8 * number < length;
        let word = if is_used { get_word(number as u64) } else { 0 };
        let carry = std::mem::replace(&mut previous, word) << (64 - 8 * LEADING_BYTES);
        (carry | word >> (8 * LEADING_BYTES)).to_be_bytes()
    };
    if length <= 24 {
        let words = [create_word(0), create_word(1), create_word(2)];
        return Bytes::from_buf_and_len(words.as_flattened().try_into().expect("3 words"), length);
    }
    let mut bytes = (0..length.div_ceil(8)).map(create_word).collect::<Vec<_>>().into_flattened();
    bytes.truncate(length);
    Bytes::from_vec(bytes)
}
