//! The copy of the entries of a block into a page, if they all have one size.

use super::{Entries, Slot};

/// Consecutive entries of a block whose keys, and whose inline values, have one length.
#[derive(Clone, Copy)]
pub(crate) struct UniformEntries<'a> {
    /// The common prefix of the keys, followed by arbitrary bytes.
    pub(crate) padded_prefix: &'a [u8],
    pub(crate) prefix_length: usize,
    /// The suffix and the value of each entry.
    pub(crate) source: &'a [u8],
    pub(crate) suffix_length: usize,
    pub(crate) value_length: usize,
    pub(crate) count: usize,
}

impl UniformEntries<'_> {
    /// Fills `target` with three moves of `N` bytes per entry. Returns `false` if `N` does not suit
    /// the lengths.
    #[inline(always)]
    fn expand_short<const N: usize>(&self, target: &mut [u8]) -> bool {
        let (prefix_length, stride) = (self.prefix_length, self.suffix_length + self.value_length);
        let is_suitable = prefix_length <= N && (N..=2 * N).contains(&stride);
        let Some(prefix) = self.padded_prefix.first_chunk::<N>().filter(|_| is_suitable) else {
            return false;
        };
        let (mut sources, mut targets) = (self.source, target);
        while let Some(source) = sources.split_off(..stride)
            && let Some(target) = targets.split_off_mut(..prefix_length + stride)
        {
            target[..N].copy_from_slice(prefix);
            target[prefix_length..][..N].copy_from_slice(&source[..N]);
            target[prefix_length + stride - N..].copy_from_slice(&source[stride - N..]);
        }
        true
    }

    fn expand_any(&self, target: &mut [u8]) {
        let (prefix_length, stride) = (self.prefix_length, self.suffix_length + self.value_length);
        for index in 0..self.count {
            let target = &mut target[index * (prefix_length + stride)..];
            target[..prefix_length].copy_from_slice(&self.padded_prefix[..prefix_length]);
            target[prefix_length..][..stride]
                .copy_from_slice(&self.source[index * stride..][..stride]);
        }
    }
}

impl Entries {
    /// Starts loading the unused capacity into the processor's cache, up to `max_bytes` of each
    /// buffer.
    pub(crate) fn prefetch_capacity(&mut self, max_bytes: usize) {
        let (bytes, slots) = (self.bytes.spare_capacity_mut(), self.slots.spare_capacity_mut());
        farleaf_fabric::prefetch(&bytes[..bytes.len().min(max_bytes)]);
        farleaf_fabric::prefetch(&slots[..slots.len().min(max_bytes / size_of::<Slot>())]);
    }

    /// Appends entries of equal size, in reverse if `is_reverse`.
    #[inline]
    pub(crate) fn push_uniform(&mut self, uniform: UniformEntries<'_>, is_reverse: bool) {
        let UniformEntries { prefix_length, suffix_length, value_length, count, .. } = uniform;
        let (start, key_length) = (self.bytes.len(), prefix_length + suffix_length);
        let entry_length = key_length + value_length;
        let end = start + count * entry_length;
        assert!(u32::try_from(end).is_ok(), "Entries holds less than 4 GiB");
        self.bytes.resize(end, 0);
        let target = &mut self.bytes[start..];
        let is_expanded = uniform.expand_short::<16>(target)
            || uniform.expand_short::<8>(target)
            || uniform.expand_short::<32>(target);
        if !is_expanded {
            uniform.expand_any(target);
        }
        self.slots.extend((0..count).map(|index| Slot {
            offset: (start + if is_reverse { count - 1 - index } else { index } * entry_length)
                as u32,
            key_length: key_length as u32,
            value_length: value_length as u32,
            is_reference: false,
        }));
    }
}
