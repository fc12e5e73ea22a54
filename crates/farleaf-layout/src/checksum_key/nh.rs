//! A strongly universal hash for short inputs, which takes one multiplication per 16 bytes.
//!
//! NH compresses an input to two words, and two inputs of one length collide there with a probability of at most
//! 2^-64 (Black et al., "UMAC"). Multiply-shift then maps those words and the length to one word, uniformly and
//! pairwise independently (Thorup, "High Speed Hashing for Integers and Strings"). So the hashes of two different
//! inputs differ by any given XOR with a probability of at most 2^-63.

use sha2::{Digest, Sha256};

const CHUNK_BYTES: usize = 16;
const MAX_CHUNK_COUNT: usize = 64;
pub(super) const MAX_INPUT_BYTES: usize = MAX_CHUNK_COUNT * CHUNK_BYTES;

/// For each length up to that of a chunk, the mask of as many leading bytes of a little-endian chunk.
const LEADING_BYTE_MASKS: [u128; CHUNK_BYTES + 1] = {
    let (mut masks, mut length) = ([0; CHUNK_BYTES + 1], 1);
    while length <= CHUNK_BYTES {
        masks[length] = masks[length - 1] << 8 | 0xff;
        length += 1;
    }
    masks
};

#[repr(C, align(64))]
pub(super) struct NhKey {
    word_addends: [u128; 2],
    length_factor: u128,
    offset: u128,
    chunk_addends: [u128; MAX_CHUNK_COUNT],
}

impl NhKey {
    /// Expands `seed` with SHA-256 in counter mode.
    pub(super) fn new(seed: &[u8; 16]) -> Self {
        let derive_key = |counter: usize| {
            let digest = Sha256::new_with_prefix(seed).chain_update([counter as u8]).finalize();
            u128::from_le_bytes(digest.as_chunks().0[0])
        };
        Self {
            word_addends: [derive_key(0), derive_key(1)],
            length_factor: derive_key(2),
            offset: derive_key(3),
            chunk_addends: std::array::from_fn(|index| derive_key(4 + index)),
        }
    }

    /// Returns the hash of the first `length` bytes of `padded_bytes`, which are at most [`MAX_INPUT_BYTES`].
    #[inline(always)]
    pub(super) fn hash_leading(&self, padded_bytes: &[u8], length: usize) -> u64 {
        let sum = match padded_bytes.first_chunk() {
            _ if length > CHUNK_BYTES => self.compress_chunks(&padded_bytes[..length]),
            Some(chunk) => u128::from_le_bytes(*chunk) & LEADING_BYTE_MASKS[length],
            None => pad_chunk(&padded_bytes[..length]),
        };
        let [first, second] = self.word_addends;
        let product =
            first.wrapping_add(sum >> 64).wrapping_mul(second.wrapping_add(sum << 64 >> 64));
        let length_term = self.length_factor.wrapping_mul(length as u128);
        (product.wrapping_add(length_term).wrapping_add(self.offset) >> 64) as u64
    }

    /// The last chunk overlaps the one before it, unless the length is a multiple of a chunk.
    #[inline(always)]
    fn compress_chunks(&self, bytes: &[u8]) -> u128 {
        let multiply_words = |chunk: &[u8; CHUNK_BYTES], addends: u128| {
            let words = u128::from_le_bytes(*chunk);
            u128::from((words as u64).wrapping_add(addends as u64))
                * u128::from(((words >> 64) as u64).wrapping_add((addends >> 64) as u64))
        };
        let (last_chunk, chunks) = (bytes.last_chunk(), bytes[..bytes.len() - 1].as_chunks().0);
        let mut sum =
            multiply_words(last_chunk.expect("bytes exceeds a chunk"), self.chunk_addends[0]);
        for (chunk, &addends) in chunks.iter().zip(&self.chunk_addends[1..]) {
            sum = sum.wrapping_add(multiply_words(chunk, addends));
        }
        sum
    }
}

/// Returns `bytes`, which are fewer than a chunk, padded with zeros.
#[inline]
fn pad_chunk(bytes: &[u8]) -> u128 {
    match (bytes.first_chunk(), bytes.last_chunk()) {
        (Some(first), Some(last)) => {
            let rest =
                u64::from_le_bytes(*last).unbounded_shr(8 * (CHUNK_BYTES - bytes.len()) as u32);
            u128::from(rest) << 64 | u128::from(u64::from_le_bytes(*first))
        }
        _ => bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)).into(),
    }
}
