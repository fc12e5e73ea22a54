//! A list of keys and values in one buffer.

/// The position of one entry in the buffer. The value follows the key.
#[derive(Clone, Copy, Debug)]
struct Slot {
    offset: u32,
    key_length: u32,
    value_length: u32,
    /// The value is a reference to overflow nodes. Callers of the engine never see one.
    is_reference: bool,
}

/// A stored value: the bytes of the user, or a reference to the overflow nodes that hold them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StoredValue<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) is_reference: bool,
}

impl<'a> StoredValue<'a> {
    pub(crate) fn from_inline(bytes: &'a [u8]) -> Self {
        Self { bytes, is_reference: false }
    }
}

/// A list of keys and values in one buffer of less than 4 GiB.
#[derive(Clone, Default)]
pub struct Entries {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
}

impl Entries {
    /// Creates an empty list with room for `entry_count` entries of `byte_count` bytes in total.
    pub fn with_capacity(entry_count: usize, byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), slots: Vec::with_capacity(entry_count) }
    }

    /// Returns the number of entries.
    #[inline]
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// Returns whether there is no entry.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Returns the size of the buffer that holds the keys and values.
    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Appends an entry.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        self.push_stored(&[], key, StoredValue::from_inline(value));
    }

    /// Returns the key at `index`.
    #[inline]
    pub fn get_key(&self, index: usize) -> &[u8] {
        let slot = self.slots[index];
        &self.bytes[slot.offset as usize..][..slot.key_length as usize]
    }

    /// Returns the value at `index`.
    #[inline]
    pub fn get_value(&self, index: usize) -> &[u8] {
        self.get_stored(index).bytes
    }

    /// Returns the last key.
    pub fn get_last_key(&self) -> Option<&[u8]> {
        Some(self.get_key(self.len().checked_sub(1)?))
    }

    /// Iterates over the keys and values.
    #[inline]
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> + ExactSizeIterator {
        self.slots.iter().map(|slot| {
            let length = (slot.key_length + slot.value_length) as usize;
            self.bytes[slot.offset as usize..][..length].split_at(slot.key_length as usize)
        })
    }

    #[inline]
    pub(crate) fn get_stored(&self, index: usize) -> StoredValue<'_> {
        let slot = self.slots[index];
        let start = (slot.offset + slot.key_length) as usize;
        let bytes = &self.bytes[start..][..slot.value_length as usize];
        StoredValue { bytes, is_reference: slot.is_reference }
    }

    /// Appends an entry whose key is `prefix` followed by `suffix`.
    #[inline]
    pub(crate) fn push_stored(&mut self, prefix: &[u8], suffix: &[u8], value: StoredValue<'_>) {
        self.slots.push(Slot {
            offset: self.bytes.len().try_into().expect("Entries holds less than 4 GiB"),
            key_length: (prefix.len() + suffix.len()) as u32,
            value_length: value.bytes.len() as u32,
            is_reference: value.is_reference,
        });
        self.bytes.extend_from_slice(prefix);
        self.bytes.extend_from_slice(suffix);
        self.bytes.extend_from_slice(value.bytes);
    }
}

impl PartialEq for Entries {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Entries {}

impl std::fmt::Debug for Entries {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}
