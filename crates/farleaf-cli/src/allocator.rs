//! The settings of mimalloc.

#![allow(unsafe_code)]

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;

/// Keeps freed memory for reuse, unless `MIMALLOC_PURGE_DELAY` is set. Returning it to the kernel
/// splits most huge pages of the heap, and the TLB misses then cost a compute server about a tenth
/// of its CPU time (journal/read-path.md). Call it before any thread starts.
pub(crate) fn keep_huge_pages() {
    // SAFETY: No other thread uses the options, and -1 is the documented value for no purging.
    unsafe { mi_option_set_default(PURGE_DELAY, -1) }
}
