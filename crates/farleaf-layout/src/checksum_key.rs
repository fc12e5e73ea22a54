//! The keyed hash functions behind the checksums of nodes and mailbox chunks.
//!
//! Users choose most of the hashed bytes, and any fixed function has collisions that they could
//! choose too. PolymurHash is universal: under a random key, any two inputs of up to `n` bytes collide
//! with a probability of at most `n / 2^60.2` (journal/bug-checksum-collisions.md).

use polymur_hash::PolymurHash;
use serde::{Deserialize, Serialize};

type Secret = [u8; 32];

/// The random secret of a pool. Neither it nor a checksum may reach a user, so its `Debug` output is
/// redacted.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Secret", into = "Secret")]
pub struct ChecksumKey {
    secret: Secret,
    body_hash: PolymurHash,
    prefix_hash: PolymurHash,
}

impl ChecksumKey {
    /// Returns the hash of the stored bytes of a record.
    #[inline(always)]
    pub fn hash_body(&self, body: &[u8]) -> u64 {
        self.body_hash.hash(body)
    }

    /// Returns the hash of bytes that a record omits. It is independent of [`ChecksumKey::hash_body`],
    /// so the XOR of both is universal too.
    #[inline(always)]
    pub fn hash_prefix(&self, prefix: &[u8]) -> u64 {
        self.prefix_hash.hash(prefix)
    }
}

impl From<Secret> for ChecksumKey {
    fn from(secret: Secret) -> Self {
        let [body_hash, prefix_hash] =
            [0, 1].map(|half| PolymurHash::new(u128::from_le_bytes(secret.as_chunks().0[half])));
        Self { secret, body_hash, prefix_hash }
    }
}

impl From<ChecksumKey> for Secret {
    fn from(key: ChecksumKey) -> Self {
        key.secret
    }
}

impl PartialEq for ChecksumKey {
    fn eq(&self, other: &Self) -> bool {
        self.secret == other.secret
    }
}

impl Eq for ChecksumKey {}

impl std::fmt::Debug for ChecksumKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ChecksumKey(<redacted>)")
    }
}
