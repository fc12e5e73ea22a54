//! A queue of bytes whose memory follows its length.

use std::collections::VecDeque;

const CHUNK_BYTES: usize = 64 << 10;

/// Bytes in chunks of one size. One buffer would be copied as it doubles, and be freed only when it is empty.
#[derive(Default)]
pub struct ByteQueue {
    /// All but the last have `CHUNK_BYTES`.
    chunks: VecDeque<Vec<u8>>,
    /// The consumed bytes of the first chunk.
    offset: usize,
}

impl ByteQueue {
    /// Returns the number of bytes.
    #[inline]
    pub fn get_length(&self) -> usize {
        self.sum_chunks(Vec::len) - self.offset
    }

    /// Returns the memory that the bytes take.
    #[inline]
    pub fn get_capacity_bytes(&self) -> usize {
        self.sum_chunks(Vec::capacity)
    }

    #[inline]
    fn sum_chunks(&self, measure_last: impl Fn(&Vec<u8>) -> usize) -> usize {
        self.chunks
            .back()
            .map_or(0, |last| (self.chunks.len() - 1) * CHUNK_BYTES + measure_last(last))
    }

    /// Appends `bytes`.
    #[inline]
    pub fn push_bytes(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.chunks.back().is_none_or(|last| last.len() == CHUNK_BYTES) {
                self.chunks.push_back(Vec::new());
            }
            let last = self.chunks.back_mut().expect("a chunk was pushed");
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(CHUNK_BYTES - last.len()));
            last.reserve_exact((last.len() + part.len()).next_power_of_two() - last.len());
            last.extend_from_slice(part);
        }
    }

    /// Returns the first bytes, or `None` if there are none.
    #[inline]
    pub fn get_front(&self) -> Option<&[u8]> {
        Some(&self.chunks.front()?[self.offset..])
    }

    /// Moves the first `max_length` bytes, or all, to the end of `output`.
    pub(crate) fn move_front(&mut self, output: &mut Vec<u8>, mut max_length: usize) {
        while let Some(bytes) = self.get_front().filter(|_| max_length > 0) {
            let length = bytes.len().min(max_length);
            output.extend_from_slice(&bytes[..length]);
            self.consume_front(length);
            max_length -= length;
        }
    }

    /// Removes `length` of the bytes that [`ByteQueue::get_front`] returns.
    pub fn consume_front(&mut self, length: usize) {
        self.offset += length;
        if self.chunks.pop_front_if(|first| first.len() == self.offset).is_some() {
            self.offset = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_keep_their_order_and_take_at_most_two_chunks_more_than_their_length() {
        let (mut queue, mut expected) = (ByteQueue::default(), VecDeque::new());
        for step in 0..300_usize {
            let bytes: Vec<_> =
                (0..step * step * 31 % 100_000).map(|it| (it % 251) as u8).collect();
            queue.push_bytes(&bytes);
            expected.extend(bytes);
            while let Some(front) = queue.get_front().filter(|_| expected.len() > step % 7 * 50_000)
            {
                let length = front.len().min(1 + step * 300);
                assert!(expected.drain(..length).eq(front[..length].iter().copied()));
                queue.consume_front(length);
            }
            assert_eq!(queue.get_length(), expected.len());
            assert!(queue.get_capacity_bytes() < expected.len() + 2 * CHUNK_BYTES);
        }
    }
}
