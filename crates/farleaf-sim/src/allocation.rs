//! The global allocator, which records the largest allocation of each thread.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

thread_local! {
    static LARGEST_ALLOCATION_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Returns the size of the largest allocation or resize on this thread since the last call.
pub fn take_largest_allocation_bytes() -> usize {
    LARGEST_ALLOCATION_BYTES.take()
}

pub(crate) struct MeasuringAllocator;

#[expect(unsafe_code, reason = "only a global allocator sees every allocation")]
// SAFETY: Both methods pass their arguments on to `MiMalloc`.
unsafe impl GlobalAlloc for MeasuringAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_ALLOCATION_BYTES.set(LARGEST_ALLOCATION_BYTES.get().max(layout.size()));
        // SAFETY: The caller upholds the contract of `alloc`.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The caller upholds the contract of `dealloc`.
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}
