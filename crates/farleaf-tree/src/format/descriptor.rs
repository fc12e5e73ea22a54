//! The descriptor of a block: its sizes and flags, which follow its checksum.
//!
//! The *short* form has four bytes. It describes a leaf block with short fences whose entries have one
//! size, and implies its length. Any other block has the *long* form, of eight bytes.

use super::checksum::CHECKSUM_BYTES;

pub(super) const SHORT_DESCRIPTOR_BYTES: usize = 4;
pub(super) const LONG_DESCRIPTOR_BYTES: usize = 8;

pub(super) const FIRST: u8 = 1;
pub(super) const LAST: u8 = 2;
pub(super) const FROZEN: u8 = 4;
pub(super) const REVERSED: u8 = 8;
/// The level and the prefix follow the descriptor. Otherwise the level is 0.
pub(super) const EXPLICIT: u8 = 16;

/// A bit field of a stored descriptor.
#[derive(Clone, Copy)]
struct Field {
    shift: u32,
    width: u32,
}

impl Field {
    const fn create_next(self, width: u32) -> Self {
        Self { shift: self.shift + self.width, width }
    }

    const fn get_max(self) -> usize {
        (1 << self.width) - 1
    }

    #[inline(always)]
    fn decode(self, word: u64) -> u16 {
        (word >> self.shift) as u16 & self.get_max() as u16
    }

    #[inline(always)]
    fn encode(self, value: u16) -> u64 {
        debug_assert!(usize::from(value) <= self.get_max(), "{value} exceeds {} bits", self.width);
        u64::from(value) << self.shift
    }
}

/// The fields that both forms have.
struct Form {
    flags: Field,
    entry_count: Field,
    prefix_length: Field,
    low_length: Field,
    high_length: Field,
    suffix: Field,
    value: Field,
}

impl Form {
    const fn new(widths: [u32; 7]) -> Self {
        let flags = IS_SHORT.create_next(widths[0]);
        let entry_count = flags.create_next(widths[1]);
        let prefix_length = entry_count.create_next(widths[2]);
        let low_length = prefix_length.create_next(widths[3]);
        let high_length = low_length.create_next(widths[4]);
        let suffix = high_length.create_next(widths[5]);
        let value = suffix.create_next(widths[6]);
        Self { flags, entry_count, prefix_length, low_length, high_length, suffix, value }
    }

    /// Decodes the fields as they are stored.
    #[inline(always)]
    fn decode(self, word: u64) -> Descriptor {
        Descriptor {
            length: LONG_LENGTH.decode(word),
            entry_count: self.entry_count.decode(word),
            prefix_length: self.prefix_length.decode(word),
            low_length: self.low_length.decode(word),
            high_length: self.high_length.decode(word),
            suffix_code: self.suffix.decode(word),
            tag_code: self.value.decode(word),
            flags: self.flags.decode(word) as u8,
            is_short: IS_SHORT.decode(word) != 0,
        }
    }

    #[inline(always)]
    fn encode(self, descriptor: &Descriptor, [suffix, value]: [u16; 2]) -> u64 {
        IS_SHORT.encode(descriptor.is_short.into())
            | self.flags.encode(descriptor.flags.into())
            | self.entry_count.encode(descriptor.entry_count)
            | self.prefix_length.encode(descriptor.prefix_length)
            | self.low_length.encode(descriptor.low_length)
            | self.high_length.encode(descriptor.high_length)
            | self.suffix.encode(suffix)
            | self.value.encode(value)
    }
}

const IS_SHORT: Field = Field { shift: 0, width: 1 };
/// Its last two fields are the length of each key suffix and of each value, which is inline.
const SHORT: Form = Form::new([4, 4, 5, 3, 3, 5, 7]);
/// Its last two fields are `suffix_code` and `tag_code`.
const LONG: Form = Form::new([5, 7, 8, 9, 9, 6, 7]);
const LONG_LENGTH: Field = LONG.value.create_next(12);

const _: () = assert!(SHORT.value.create_next(0).shift as usize == 8 * SHORT_DESCRIPTOR_BYTES);
const _: () = assert!(LONG_LENGTH.create_next(0).shift as usize == 8 * LONG_DESCRIPTOR_BYTES);

pub(super) const MAX_BLOCK_BYTES: usize = LONG_LENGTH.get_max();
pub(super) const MAX_ENTRY_COUNT: usize = LONG.entry_count.get_max();
pub(super) const MAX_PREFIX_LENGTH: usize = LONG.prefix_length.get_max();
pub(super) const MAX_LONG_SUFFIX_CODE: usize = LONG.suffix.get_max();
pub(super) const MAX_LONG_TAG_CODE: usize = LONG.value.get_max();

/// Returns whether the short form describes entries that all have `suffix_length` and `value_tag`.
#[inline(always)]
pub(super) fn are_entries_short(suffix_length: usize, value_tag: usize) -> bool {
    suffix_length <= SHORT.suffix.get_max() && value_tag & !(SHORT.value.get_max() << 1) == 0
}

/// A descriptor in the short form, whose fields are decoded when they are used.
#[derive(Clone, Copy)]
pub(super) struct ShortDescriptor(u32);

impl ShortDescriptor {
    /// Returns `None` unless `word` is in the short form and its block is not frozen.
    #[inline(always)]
    pub(super) fn new(word: u32) -> Option<Self> {
        let mask = IS_SHORT.encode(1) | SHORT.flags.encode(FROZEN.into());
        (u64::from(word) & mask == IS_SHORT.encode(1)).then_some(Self(word))
    }

    #[inline(always)]
    fn get_field(self, field: Field) -> usize {
        (self.0 >> field.shift) as usize & field.get_max()
    }

    #[inline(always)]
    pub(super) fn has_flag(self, flag: u8) -> bool {
        self.get_field(SHORT.flags) & usize::from(flag) != 0
    }

    #[inline(always)]
    pub(super) fn get_entry_count(self) -> usize {
        self.get_field(SHORT.entry_count)
    }

    #[inline(always)]
    pub(super) fn get_prefix_length(self) -> usize {
        self.get_field(SHORT.prefix_length)
    }

    /// Returns the lengths of the suffixes of the low and the high fence.
    #[inline(always)]
    pub(super) fn get_fence_lengths(self) -> [usize; 2] {
        [self.get_field(SHORT.low_length), self.get_field(SHORT.high_length)]
    }

    #[inline(always)]
    pub(super) fn get_suffix_length(self) -> usize {
        self.get_field(SHORT.suffix)
    }

    #[inline(always)]
    pub(super) fn get_value_length(self) -> usize {
        self.get_field(SHORT.value)
    }

    /// Returns whether `other` has the same lengths of the prefix, of each suffix and of each value.
    #[inline(always)]
    pub(super) fn has_same_lengths(self, other: Self) -> bool {
        let get_mask = |field: Field| field.encode(field.get_max() as u16) as u32;
        let mask = get_mask(SHORT.prefix_length) | get_mask(SHORT.suffix) | get_mask(SHORT.value);
        (self.0 ^ other.0) & mask == 0
    }

    /// Returns the length of a suffix with its value.
    #[inline(always)]
    pub(super) fn get_stride(self) -> usize {
        self.get_suffix_length() + self.get_value_length()
    }
}

/// A decoded descriptor.
#[derive(Clone, Copy)]
pub(super) struct Descriptor {
    /// The size of the whole block.
    pub(super) length: u16,
    pub(super) entry_count: u16,
    pub(super) prefix_length: u16,
    pub(super) low_length: u16,
    /// It is 0 for infinity only.
    pub(super) high_length: u16,
    /// One more than the suffix length of all keys, or 0 if each entry has its own.
    pub(super) suffix_code: u16,
    /// One more than the value tag of all entries, or 0 if each entry has its own.
    pub(super) tag_code: u16,
    pub(super) flags: u8,
    pub(super) is_short: bool,
}

impl Descriptor {
    /// Decodes the descriptor at the start of `word`.
    #[inline(always)]
    pub(super) fn decode(word: u64) -> Self {
        if IS_SHORT.decode(word) == 0 {
            return LONG.decode(word);
        }
        let fields = SHORT.decode(word);
        let (suffix_length, value_length) = (fields.suffix_code, fields.tag_code);
        let length = (CHECKSUM_BYTES + SHORT_DESCRIPTOR_BYTES) as u16
            + (fields.low_length + fields.high_length)
            + fields.entry_count * (suffix_length + value_length);
        Self { length, suffix_code: suffix_length + 1, tag_code: 2 * value_length + 1, ..fields }
    }

    /// Returns the descriptor in the first [`Descriptor::get_byte_count`] bytes of a word.
    #[inline(always)]
    pub(super) fn encode(&self) -> u64 {
        match self.is_short {
            true => SHORT.encode(self, [self.suffix_code - 1, self.tag_code / 2]),
            false => {
                LONG.encode(self, [self.suffix_code, self.tag_code])
                    | LONG_LENGTH.encode(self.length)
            }
        }
    }

    /// Returns the short form with these fields as [`Descriptor::encode`] does, if it holds them.
    #[inline(always)]
    pub(super) fn encode_short(
        (flags, entry_count, prefix_length): (u8, usize, usize),
        [low_length, high_length]: [usize; 2],
        [suffix_length, value_length]: [usize; 2],
    ) -> Option<u64> {
        let fields = [
            (SHORT.flags, flags.into()),
            (SHORT.entry_count, entry_count),
            (SHORT.prefix_length, prefix_length),
            (SHORT.low_length, low_length),
            (SHORT.high_length, high_length),
            (SHORT.suffix, suffix_length),
            (SHORT.value, value_length),
        ];
        let (mut word, mut excess) = (IS_SHORT.encode(1), 0);
        for (field, value) in fields {
            (word, excess) = (word | (value as u64) << field.shift, excess | value >> field.width);
        }
        (excess == 0).then_some(word)
    }

    /// Returns whether the short form holds the flags, the entry count and the lengths of the fences.
    #[inline(always)]
    pub(super) fn are_fields_short(&self) -> bool {
        let excess = u16::from(self.flags) >> SHORT.flags.width
            | self.entry_count >> SHORT.entry_count.width
            | self.prefix_length >> SHORT.prefix_length.width
            | self.low_length >> SHORT.low_length.width
            | self.high_length >> SHORT.high_length.width;
        excess == 0
    }

    #[inline(always)]
    pub(super) fn has_flag(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    #[inline(always)]
    pub(super) fn get_byte_count(&self) -> usize {
        if self.is_short { SHORT_DESCRIPTOR_BYTES } else { LONG_DESCRIPTOR_BYTES }
    }

    /// Returns the offset of the suffix of the low fence in the block.
    #[inline(always)]
    pub(super) fn get_low_offset(&self) -> usize {
        let explicit_bytes =
            usize::from(self.has_flag(EXPLICIT)) * (1 + usize::from(self.prefix_length));
        CHECKSUM_BYTES + self.get_byte_count() + explicit_bytes
    }
}
