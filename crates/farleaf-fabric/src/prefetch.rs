//! Software prefetch. A cache miss costs as much as the rest of a lookup, so the hot loops announce
//! the memory of the next operations while they work on the current one.

#![allow(unsafe_code)]

use std::task::Waker;

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading every cache line of `value`.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    // The number of steps does not depend on the alignment, which the branch predictor cannot know.
    let (mut offset, last_offset) = (0, size_of_val(value).saturating_sub(1));
    while offset < last_offset {
        prefetch_line(start.wrapping_add(offset));
        offset += CACHE_LINE_BYTES;
    }
    prefetch_line(start.wrapping_add(last_offset));
}

/// Starts loading the two cache lines that are nearest to `value`, which is an element of an array.
#[inline(always)]
pub fn prefetch_neighbors<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    prefetch_line(start.wrapping_sub(CACHE_LINE_BYTES / 2));
    prefetch_line(start.wrapping_add(CACHE_LINE_BYTES / 2));
}

/// Starts to take a later element of the array that `element` is in from the other cores, for a write.
#[inline(always)]
pub fn prefetch_ahead<T>(element: &T) {
    const DISTANCE: usize = 6;
    let later = std::ptr::from_ref(element).wrapping_add(DISTANCE).cast::<u8>();
    let offsets = (0..size_of::<T>()).step_by(CACHE_LINE_BYTES);
    offsets.for_each(|offset| prefetch_for_write(later.wrapping_add(offset)));
}

/// Starts to take the task of `waker` from the other cores. The data of a waker is usually its task, whose first bytes
/// have its header and a small future.
#[inline(always)]
pub fn prefetch_task(waker: &Waker) {
    const TASK_LINE_COUNT: usize = 6;
    let task = waker.data().cast::<u8>();
    (0..TASK_LINE_COUNT)
        .for_each(|line| prefetch_for_write(task.wrapping_add(line * CACHE_LINE_BYTES)));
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
