//! The hash stream from which every key, value and write time derives.

use multiversion::multiversion;

/// The words of a vector register.
const MIN_VECTOR_WORDS: usize = 8;

/// Returns the first output of SplitMix64 seeded with `seed`.
#[inline]
pub(crate) fn mix(seed: u64) -> u64 {
    let state = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ (state >> 31)
}

/// The sequence `h(0), h(1), ...` of one entry.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct HashStream(u64);

impl HashStream {
    pub(crate) const ZERO: Self = Self(0);

    #[inline]
    pub(crate) fn new(prefix_hash: u64, index: u64) -> Self {
        Self(mix(prefix_hash.wrapping_add(index)))
    }

    /// Returns `h(position)`.
    #[inline]
    pub(crate) fn get_word(self, position: u64) -> u64 {
        mix(self.0.wrapping_add(position))
    }

    /// Returns `u(position)`, in [0, 1).
    #[inline]
    pub(crate) fn get_fraction(self, position: u64) -> f64 {
        (self.get_word(position) >> 11) as i64 as f64 / (1u64 << 53) as f64
    }

    /// As [`HashStream::get_fraction`], without the conversion of an integer, which AVX2 lacks. Each part of the
    /// word becomes the mantissa of a number, and their sum is exact.
    #[inline(always)]
    pub(crate) fn get_vector_fraction(self, position: u64) -> f64 {
        const BASES: [f64; 2] = [(1 << 20) as f64, 0.5];
        let word = self.get_word(position);
        let high = f64::from_bits(BASES[0].to_bits() | word >> 32);
        let low = f64::from_bits(BASES[1].to_bits() | (word & u64::from(u32::MAX)) >> 11);
        (high - (BASES[0] + BASES[1])) + low
    }

    /// Returns `length(position)`, in `min..=max`.
    #[inline]
    pub(crate) fn get_length(self, position: u64, [min, max]: [usize; 2]) -> usize {
        if min == max {
            return min;
        }
        min + (self.get_word(position) % (max - min + 1) as u64) as usize
    }

    /// Fills `output` with the start of `bytes(position)`.
    #[inline]
    pub(crate) fn fill_bytes(self, position: u64, output: &mut [u8]) {
        let (words, tail) = output.as_chunks_mut::<8>();
        for (word, position) in words.iter_mut().zip(position..) {
            *word = self.get_word(position).to_be_bytes();
        }
        if !tail.is_empty() {
            let word = self.get_word(position + words.len() as u64).to_be_bytes();
            tail.copy_from_slice(&word[..tail.len()]);
        }
    }

    /// Returns 0 if `words` is the start of `bytes(position)`.
    #[inline(always)]
    fn compare_words(self, position: u64, words: &[[u8; 8]]) -> u64 {
        let mut difference = 0;
        for (word, position) in words.iter().zip(position..) {
            difference |= u64::from_be_bytes(*word) ^ self.get_word(position);
        }
        difference
    }

    /// Returns whether `bytes`, after its first `skipped` bytes, is the start of `bytes(position)`.
    /// `bytes` has at least 8 bytes, so the last partial word is compared with a single load.
    #[inline(always)]
    pub(crate) fn matches_bytes(self, position: u64, bytes: &[u8], skipped: usize) -> bool {
        let (words, tail) = bytes[skipped..].as_chunks::<8>();
        let mut difference = match words.len() {
            ..MIN_VECTOR_WORDS => self.compare_words(position, words),
            _ => compare_word_vectors(self, position, words),
        };
        if !tail.is_empty() {
            let unused_bits = 64 - 8 * tail.len();
            let last = u64::from_be_bytes(*bytes.last_chunk().expect("bytes has a whole word"));
            let expected = self.get_word(position + words.len() as u64);
            difference |= (last ^ (expected >> unused_bits)) << unused_bits;
        }
        difference == 0
    }
}

/// As [`HashStream::compare_words`], with vector multiplications. The last vector overlaps the others.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512bw+avx512vl", "x86_64+avx2+bmi2+movbe"))]
fn compare_word_vectors(stream: HashStream, position: u64, words: &[[u8; 8]]) -> u64 {
    let (last_start, mut differences) = (words.len() - MIN_VECTOR_WORDS, [0; MIN_VECTOR_WORDS]);
    for start in (0..words.len()).step_by(MIN_VECTOR_WORDS).map(|start| start.min(last_start)) {
        let vector = &words[start..][..MIN_VECTOR_WORDS];
        for lane in 0..MIN_VECTOR_WORDS {
            let expected = stream.get_word(position + (start + lane) as u64);
            differences[lane] |= u64::from_be_bytes(vector[lane]) ^ expected;
        }
    }
    differences.into_iter().fold(0, |all, difference| all | difference)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mix_matches_splitmix64() {
        assert_eq!(mix(0), 0xe220_a839_7b1d_cdaf);
        assert_eq!(mix(1_234_567), 6_457_827_717_110_365_317);
    }

    #[test]
    fn both_conversions_give_the_same_fraction() {
        let stream = HashStream::new(1, 2);
        assert!((0..10_000).all(|it| stream.get_vector_fraction(it) == stream.get_fraction(it)));
    }

    #[test]
    fn every_changed_bit_is_detected() {
        let stream = HashStream::new(1, 2);
        for length in (8..30).chain(60..140) {
            let mut bytes = vec![0; length];
            stream.fill_bytes(5, &mut bytes[1..]);
            assert!(stream.matches_bytes(5, &bytes, 1));
            for bit in 0..length * 8 {
                bytes[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(stream.matches_bytes(5, &bytes, 1), bit < 8);
                bytes[bit / 8] ^= 1 << (bit % 8);
            }
        }
    }
}
