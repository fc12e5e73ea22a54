//! Reuse of frame buffers. The most recently freed buffer is still in the processor's cache, whereas
//! an allocator cycles through megabytes of them, one page per size class.

use std::cell::RefCell;

const MAX_BUFFER_COUNT: usize = 64;
/// A larger buffer is freed, so an idle worker keeps at most 4 MiB.
const MAX_BUFFER_BYTES: usize = 64 << 10;
const MIN_BUFFER_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct BufferPool(RefCell<Vec<Vec<u8>>>);

impl BufferPool {
    /// Returns an empty buffer with room for at least `length` bytes.
    pub(crate) fn take_buffer(&self, length: usize) -> Vec<u8> {
        if length > MAX_BUFFER_BYTES || crate::Experiment::NoBufferReuse.is_enabled() {
            return Vec::with_capacity(length);
        }
        let reused = self.0.borrow_mut().pop().filter(|buffer| buffer.capacity() >= length);
        reused
            .unwrap_or_else(|| Vec::with_capacity(length.next_power_of_two().max(MIN_BUFFER_BYTES)))
    }

    pub(crate) fn return_buffer(&self, mut buffer: Vec<u8>) {
        let mut buffers = self.0.borrow_mut();
        if (MIN_BUFFER_BYTES..=MAX_BUFFER_BYTES).contains(&buffer.capacity())
            && !crate::Experiment::NoBufferReuse.is_enabled()
            && buffers.len() < MAX_BUFFER_COUNT
        {
            buffer.clear();
            buffers.push(buffer);
        }
    }
}
