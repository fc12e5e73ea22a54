//! Appending to a queue whose memory is not in the processor's cache.

use std::collections::VecDeque;

use farleaf_fabric::prefetch_ahead;

/// Appends the result of `create`, and prefetches the memory of a later item.
///
/// The compiler builds an item on the stack, field by field, and then copies it in wider pieces. Such a load waits until
/// every earlier store has reached the cache, which took a sixth of the time of a lookup.
#[inline(always)]
pub fn push_created<T>(queue: &mut VecDeque<T>, create: impl FnOnce() -> T) {
    // `push_back_mut` then needs no path that drops its argument.
    while queue.len() == queue.capacity() {
        queue.reserve(1);
    }
    prefetch_ahead(queue.push_back_mut(create()));
}
