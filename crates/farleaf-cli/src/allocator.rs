//! The global allocator, mimalloc, and its settings.

#![allow(unsafe_code)]

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

use crate::commands::Command;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;

/// Sets when freed memory returns to the kernel, unless `MIMALLOC_PURGE_DELAY` is set. Returning it
/// splits most huge pages of the heap, and the TLB misses then cost a compute server about a tenth
/// of its CPU time (journal/read-path.md). So only `serve` does, whose memory has a bound
/// (journal/bug-resp-memory-bound.md). Call it before any thread starts.
pub(crate) fn set_purge_delay(command: &Command) {
    let delay_ms = if matches!(command, Command::Serve(_)) { 100 } else { -1 };
    // SAFETY: No other thread uses the options, and -1 is the documented value for no purging.
    unsafe { mi_option_set_default(PURGE_DELAY, delay_ms) }
}
