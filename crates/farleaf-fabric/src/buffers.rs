//! Reuse of frame buffers. The most recently freed buffer is still in the processor's cache, whereas
//! an allocator cycles through megabytes of them, one page per size class.

use std::cell::RefCell;

const MAX_BUFFER_COUNT: usize = 64;
/// A larger buffer is for a full frame, which a holder of a hot range sends and receives all the time.
const MAX_SMALL_BYTES: usize = 64 << 10;
const MIN_BUFFER_BYTES: usize = 4 << 10;
/// The size of those buffers, and their number. An idle worker keeps at most 7 MiB in one pool.
const LARGE_BUFFER_BYTES: usize = 384 << 10;
const MAX_LARGE_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct BufferPool {
    small: RefCell<Vec<Vec<u8>>>,
    large: RefCell<Vec<Vec<u8>>>,
}

impl BufferPool {
    /// Returns an empty buffer with room for at least `length` bytes.
    pub(crate) fn take_buffer(&self, length: usize) -> Vec<u8> {
        let (buffers, capacity) = match length {
            ..=MAX_SMALL_BYTES => (&self.small, length.next_power_of_two().max(MIN_BUFFER_BYTES)),
            _ if length <= LARGE_BUFFER_BYTES => (&self.large, LARGE_BUFFER_BYTES),
            _ => return Vec::with_capacity(length),
        };
        let reused = buffers.borrow_mut().pop().filter(|buffer| buffer.capacity() >= length);
        reused.unwrap_or_else(|| Vec::with_capacity(capacity))
    }

    pub(crate) fn return_buffer(&self, mut buffer: Vec<u8>) {
        let (buffers, max_count) = match buffer.capacity() {
            MIN_BUFFER_BYTES..=MAX_SMALL_BYTES => (&self.small, MAX_BUFFER_COUNT),
            LARGE_BUFFER_BYTES => (&self.large, MAX_LARGE_COUNT),
            _ => return,
        };
        if buffers.borrow().len() < max_count {
            buffer.clear();
            buffers.borrow_mut().push(buffer);
        }
    }

    /// Makes room for `length` more bytes in `buffer`. Doubling it up to a full frame would copy every byte again.
    #[inline(always)]
    pub(crate) fn reserve_bytes(&self, buffer: &mut Vec<u8>, length: usize) {
        let end = buffer.len() + length;
        if end > buffer.capacity().max(MAX_SMALL_BYTES) {
            self.replace_buffer(buffer, end);
        }
    }

    #[cold]
    fn replace_buffer(&self, buffer: &mut Vec<u8>, length: usize) {
        let mut larger = self.take_buffer(length);
        larger.extend_from_slice(buffer);
        self.return_buffer(std::mem::replace(buffer, larger));
    }
}
