//! The keyed hash functions behind the checksums of nodes and mailbox chunks.
//!
//! Users choose most of the hashed bytes, and any fixed function has collisions that they could
//! choose too. These functions are universal: under a random key, any two inputs of up to `n` bytes collide
//! with a probability of at most `n / 2^60.2` (journal/bug-checksum-collisions.md).

mod nh;

use std::sync::Arc;

use polymur_hash::PolymurHash;
use serde::{Deserialize, Serialize};

use self::nh::{MAX_INPUT_BYTES, NhKey};

type Secret = [u8; 32];

/// The hash functions of a pool. They never change, since an upgrade rewrites no node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChecksumAlgorithm {
    /// PolymurHash for every input, in a pool that 0.5.0 has created.
    Polymur,
    /// NH for inputs of up to 1,024 bytes, and PolymurHash for longer ones.
    Nh,
}

/// One function of a [`ChecksumAlgorithm`].
#[derive(Clone)]
struct KeyedHash {
    nh: Option<Arc<NhKey>>,
    polymur: PolymurHash,
}

impl KeyedHash {
    fn new(seed: &[u8; 16], algorithm: ChecksumAlgorithm) -> Self {
        let nh = (algorithm == ChecksumAlgorithm::Nh).then(|| Arc::new(NhKey::new(seed)));
        Self { nh, polymur: PolymurHash::new(u128::from_le_bytes(*seed)) }
    }

    #[inline(always)]
    fn hash_leading(&self, padded_bytes: &[u8], length: usize) -> u64 {
        match &self.nh {
            Some(nh) if length <= MAX_INPUT_BYTES => nh.hash_leading(padded_bytes, length),
            _ => self.hash_with_polymur(&padded_bytes[..length]),
        }
    }

    #[inline(never)]
    fn hash_with_polymur(&self, bytes: &[u8]) -> u64 {
        self.polymur.hash(bytes)
    }
}

/// The random secret of a pool. Neither it nor a checksum may reach a user, so its `Debug` output is
/// redacted.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "StoredKey", into = "StoredKey")]
pub struct ChecksumKey {
    stored: StoredKey,
    body_hash: KeyedHash,
    prefix_hash: KeyedHash,
}

type StoredKey = (Secret, ChecksumAlgorithm);

impl ChecksumKey {
    /// Creates the key of a pool with `secret` and `algorithm`.
    pub fn new(secret: Secret, algorithm: ChecksumAlgorithm) -> Self {
        let [body_hash, prefix_hash] =
            [0, 1].map(|half| KeyedHash::new(&secret.as_chunks().0[half], algorithm));
        Self { stored: (secret, algorithm), body_hash, prefix_hash }
    }

    /// Returns the hash of the stored bytes of a record.
    #[inline(always)]
    pub fn hash_body(&self, body: &[u8]) -> u64 {
        self.body_hash.hash_leading(body, body.len())
    }

    /// Returns the hash of bytes that a record omits. It is independent of [`ChecksumKey::hash_body`],
    /// so the XOR of both is universal too.
    #[inline(always)]
    pub fn hash_prefix(&self, prefix: &[u8]) -> u64 {
        self.hash_padded_prefix(prefix, prefix.len())
    }

    /// As [`ChecksumKey::hash_prefix`] for the first `length` bytes of `padded_prefix`. It takes no branch on
    /// a short `length` if `padded_prefix` has 16 bytes.
    #[inline(always)]
    pub fn hash_padded_prefix(&self, padded_prefix: &[u8], length: usize) -> u64 {
        self.prefix_hash.hash_leading(padded_prefix, length)
    }
}

/// Creates the key of a new pool.
impl From<Secret> for ChecksumKey {
    fn from(secret: Secret) -> Self {
        Self::new(secret, ChecksumAlgorithm::Nh)
    }
}

impl From<StoredKey> for ChecksumKey {
    fn from((secret, algorithm): StoredKey) -> Self {
        Self::new(secret, algorithm)
    }
}

impl From<ChecksumKey> for StoredKey {
    fn from(key: ChecksumKey) -> Self {
        key.stored
    }
}

impl PartialEq for ChecksumKey {
    fn eq(&self, other: &Self) -> bool {
        self.stored == other.stored
    }
}

impl Eq for ChecksumKey {}

impl std::fmt::Debug for ChecksumKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ChecksumKey(<redacted>)")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn create_key(algorithm: ChecksumAlgorithm) -> ChecksumKey {
        ChecksumKey::new(std::array::from_fn(|index| index as u8), algorithm)
    }

    fn create_input(length: usize) -> Vec<u8> {
        (0..length).map(|index| (index * 7 + 1) as u8).collect()
    }

    /// The expected values are from a separate implementation of docs/reference/formats.md.
    #[test]
    fn the_hashes_of_nh_are_those_of_the_format() {
        let key = create_key(ChecksumAlgorithm::Nh);
        let hashes = [0, 5, 9, 16, 17, 32, 104, 1024].map(|it| key.hash_body(&create_input(it)));
        assert_eq!(
            hashes,
            [
                0xb3faa4359dce1cfd,
                0x6dcf7908b8caebf8,
                0xbfc2d692f2e12a7f,
                0xb9a8e60d1becbff6,
                0x28d4d5bc83cb77e5,
                0x93cd5409813950ef,
                0xb1f2b0788cfe1a9d,
                0x11da34fe07ceb12b
            ]
        );
        assert_eq!(key.hash_prefix(&create_input(9)), 0x844953016a574d3a);
    }

    #[test]
    fn polymur_hashes_the_inputs_of_an_upgraded_pool_and_long_ones() {
        let seed = u128::from_le_bytes(std::array::from_fn(|index| index as u8));
        for (algorithm, length) in
            [(ChecksumAlgorithm::Polymur, 104), (ChecksumAlgorithm::Nh, 1025)]
        {
            let input = create_input(length);
            assert_eq!(
                create_key(algorithm).hash_body(&input),
                PolymurHash::new(seed).hash(&input)
            );
        }
    }

    #[test]
    fn every_length_and_every_changed_byte_gives_another_hash() {
        let (key, mut hashes) = (create_key(ChecksumAlgorithm::Nh), BTreeSet::new());
        for length in (0..200).chain(MAX_INPUT_BYTES - 17..MAX_INPUT_BYTES + 17) {
            let mut input = vec![0; length];
            assert!(hashes.insert(key.hash_body(&input)), "length is {length}");
            for index in 0..length {
                input[index] = 0x80;
                assert!(hashes.insert(key.hash_body(&input)), "byte {index} of {length}");
                input[index] = 0;
            }
        }
    }

    #[test]
    fn the_padding_of_a_prefix_is_ignored() {
        let input = create_input(60);
        for key in [ChecksumAlgorithm::Polymur, ChecksumAlgorithm::Nh].map(create_key) {
            for (length, end) in (0..40).flat_map(|length| (length..60).map(move |it| (length, it)))
            {
                let expected = key.hash_prefix(&input[..length]);
                assert_eq!(key.hash_padded_prefix(&input[..end], length), expected);
            }
        }
    }
}
