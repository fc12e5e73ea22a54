//! Keys and values as numbers, and their bytes. Every byte is a function of the number, so a torn
//! or misplaced value is detected without storing it.

use std::ops::Range;

/// A partition in the top byte and a sequence number below it. Keys sort as their bytes do.
pub type Key = u64;
/// The identifier of a value. No two writes of a history store the same one.
pub type ValueId = u64;

/// The value of an absent key.
pub const ABSENT: ValueId = 0;
/// Stands for bytes that are the encoding of no key, or of no value of their key.
pub const CORRUPT: u64 = u64::MAX;
/// All valid keys.
pub const ALL_KEYS: Range<Key> = 0..CORRUPT;

/// Partitions below this number receive inserts at their newest timestamp.
pub const TAIL_COUNT: u8 = 4;
/// The partition of keys that all clients overwrite.
pub const SHARED_PARTITION: u8 = TAIL_COUNT;
/// The partition of keys that are used by one pipeline each.
pub const PIPELINE_PARTITION: u8 = TAIL_COUNT + 1;
/// The partition of keys that are inserted once, and removed only by overlapping range deletes.
pub const RETENTION_PARTITION: u8 = TAIL_COUNT + 2;
/// The size of a segment of that partition. Each range delete stays within one segment.
pub const SEGMENT_KEYS: u64 = 1 << 32;

/// The accounts of the *ledger*, whose keys are outside all partitions. Transfers go from even to odd ones.
pub const LEDGER_ACCOUNTS: usize = 16;
/// The keys of the ledger begin with this.
pub const LEDGER_PREFIX: &[u8] = b"audit-ledger:";

const MAX_KEY_BYTES: usize = 256;
const MAX_VALUE_BYTES: usize = 65_536;

/// Returns the key number `sequence` of `partition`.
pub fn make_key(partition: u8, sequence: u64) -> Key {
    u64::from(partition) << 56 | sequence
}

/// Returns the partition of `key`.
pub fn get_partition(key: Key) -> u8 {
    (key >> 56) as u8
}

/// The keys of one history. Histories with different numbers can share a pool.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Namespace(pub u32);

impl Namespace {
    /// Returns bytes that are above every key below `key`, and not above `key`.
    pub fn encode_bound(self, key: Key) -> Vec<u8> {
        [b"audit", &self.0.to_be_bytes()[..], &key.to_be_bytes()].concat()
    }

    /// Returns the bytes of `key`. One key in 16 is padded, up to the maximum length.
    pub fn encode_key(self, key: Key) -> Vec<u8> {
        let mut bytes = self.encode_bound(key);
        let mut rng = fastrand::Rng::with_seed(key);
        match rng.u8(..32) {
            0 => bytes.resize(MAX_KEY_BYTES, 0xff),
            1 => bytes.resize(rng.usize(bytes.len()..MAX_KEY_BYTES), 0),
            _ => {}
        }
        bytes
    }

    /// Returns the key of the account at `index`, or of the counter if that is [`LEDGER_ACCOUNTS`].
    pub fn encode_account(self, index: usize) -> Vec<u8> {
        [LEDGER_PREFIX, &self.0.to_be_bytes(), &[index as u8]].concat()
    }

    /// Returns the key and the value of an entry, each of which may be [`CORRUPT`].
    pub fn decode_entry(self, key_bytes: &[u8], value_bytes: &[u8]) -> (Key, ValueId) {
        let offset = self.encode_bound(0).len() - size_of::<Key>();
        let key = read_number(key_bytes, offset)
            .filter(|&key| self.encode_key(key) == key_bytes)
            .unwrap_or(CORRUPT);
        (key, decode_value(key, value_bytes))
    }
}

/// Returns the bytes of `value` when it is stored under `key`.
pub fn encode_value(key: Key, value: ValueId) -> Vec<u8> {
    let mut rng = fastrand::Rng::with_seed(value ^ key.rotate_left(24));
    // Shared keys are overwritten, so frequent large values do not fill the pool.
    let is_shared = get_partition(key) == SHARED_PARTITION;
    let length = match rng.u32(..if is_shared { 100 } else { 4000 }) {
        0 => MAX_VALUE_BYTES,
        1..4 => rng.usize(4096..MAX_VALUE_BYTES),
        4..30 => rng.usize(64..4096),
        _ => rng.usize(16..64),
    };
    let mut bytes = vec![0; length];
    rng.fill(&mut bytes);
    bytes[..8].copy_from_slice(&value.to_be_bytes());
    bytes
}

/// Returns the value of `key` that `bytes` encode, or [`CORRUPT`].
pub fn decode_value(key: Key, bytes: &[u8]) -> ValueId {
    read_number(bytes, 0).filter(|&value| encode_value(key, value) == bytes).unwrap_or(CORRUPT)
}

fn read_number(bytes: &[u8], offset: usize) -> Option<u64> {
    Some(u64::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_torn_truncated_and_misplaced_values() {
        let namespace = Namespace(7);
        for value in 1..500 {
            let key = make_key(SHARED_PARTITION, value);
            let (key_bytes, mut bytes) = (namespace.encode_key(key), encode_value(key, value));
            assert_eq!(namespace.decode_entry(&key_bytes, &bytes), (key, value));
            assert_eq!(Namespace(8).decode_entry(&key_bytes, &bytes).0, CORRUPT);
            assert_eq!(decode_value(key + 1, &bytes), CORRUPT);
            assert_eq!(decode_value(key, &bytes[..bytes.len() - 1]), CORRUPT);
            *bytes.last_mut().unwrap() ^= 1;
            assert_eq!(decode_value(key, &bytes), CORRUPT);
        }
    }
}
