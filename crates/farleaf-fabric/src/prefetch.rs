//! Software prefetch. A cache miss costs as much as the rest of a lookup, so the hot loops announce
//! the memory of the next operations while they work on the current one.

#![allow(unsafe_code)]

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading every cache line of `value`.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skew = start.addr() % CACHE_LINE_BYTES;
    for line in 0..(skew + size_of_val(value)).div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_sub(skew).wrapping_add(line * CACHE_LINE_BYTES));
    }
}

/// Starts to take the cache line at `pointer` from the other cores, for a write. Any address is safe.
#[inline(always)]
pub fn prefetch_for_write(pointer: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: A prefetch has no visible effect, and processors without this one ignore it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) pointer, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(target_arch = "x86_64"))]
    prefetch_line(pointer);
}

#[inline(always)]
#[allow(unused_variables)]
fn prefetch_line(pointer: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: A prefetch has no visible effect, and every x86-64 processor has SSE.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(pointer.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: A prefetch has no visible effect.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) pointer, options(nostack, readonly));
    }
}
