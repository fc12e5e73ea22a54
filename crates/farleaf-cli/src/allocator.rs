//! The global allocator, mimalloc, and when its freed memory returns to the kernel.
//!
//! Returning memory splits most huge pages of the heap, and the TLB misses and page faults then cost a compute
//! server up to a tenth of its CPU time (journal/read-path.md). So only `serve` does, whose memory has a bound,
//! and only after it has held large buffers (journal/bug-resp-memory-bound.md).

#![allow(unsafe_code)]

mod reuse;

use std::ffi::c_long;

use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: reuse::ReusingAllocator = reuse::ReusingAllocator;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
/// 24 days. With the value for no purging, mimalloc would not record which memory a forced purge can return.
const PURGE_DELAY_MS: c_long = i32::MAX as c_long;

/// Keeps freed memory until [`purge_freed_memory`], unless `MIMALLOC_PURGE_DELAY` is set. Call it before any
/// thread starts.
pub(crate) fn defer_purging() {
    // SAFETY: No other thread uses the options.
    unsafe { mi_option_set_default(PURGE_DELAY, PURGE_DELAY_MS) }
}

/// Returns the free pages of all threads to the kernel.
pub(crate) fn purge_freed_memory() {
    // SAFETY: The call has no precondition.
    unsafe { mi_collect(true) }
}
