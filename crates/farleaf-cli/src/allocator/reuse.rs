//! Hands out the small blocks that a thread has freed last, which are still in the processor's cache.
//!
//! mimalloc uses up a page of 64 KiB before it reuses any block, and reads each block for the address of the next.
//! Most allocations of a busy worker then wait for a cache miss (journal/whole-machine-profile.md).

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use farleaf_fabric::prefetch_for_write;
use mimalloc::MiMalloc;

/// The alignment of every block that is reused.
const ALIGNMENT: usize = 16;
/// Sizes up to each of these limits are rounded up to a multiple of its step.
const LIMITS: [usize; 2] = [512, 5120];
const STEPS: [usize; 2] = [ALIGNMENT, 128];
const CLASS_COUNT: usize = LIMITS[0] / STEPS[0] + (LIMITS[1] - LIMITS[0]) / STEPS[1] + 1;
/// A thread keeps at most this many blocks of a size, and this many bytes of them. That is under 4 MiB in all.
const MAX_BLOCK_COUNT: usize = 127;
const MAX_CLASS_BYTES: usize = 64 << 10;

/// The allocations that share their blocks.
#[derive(Clone, Copy, PartialEq)]
struct SizeClass {
    index: usize,
    size: usize,
}

impl SizeClass {
    #[inline(always)]
    fn new(size: usize, alignment: usize) -> Option<Self> {
        let (step, first_index) = match size <= LIMITS[0] {
            true => (STEPS[0], 0),
            false => (STEPS[1], LIMITS[0] / STEPS[0] - LIMITS[0] / STEPS[1]),
        };
        (size <= LIMITS[1] && alignment <= ALIGNMENT).then(|| {
            let step_count = (size + step - 1) >> step.trailing_zeros();
            Self { index: first_index + step_count, size: step_count * step }
        })
    }

    #[inline(always)]
    fn get_layout(self) -> Layout {
        // SAFETY: The alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(self.size, ALIGNMENT) }
    }
}

/// A stack of free blocks for each class.
struct FreeBlocks {
    counts: [Cell<u8>; CLASS_COUNT],
    /// The first element of each stack is unused, so that its last block has one to prefetch.
    stacks: [[Cell<*mut u8>; MAX_BLOCK_COUNT + 1]; CLASS_COUNT],
}

impl FreeBlocks {
    #[inline(always)]
    fn pop_block(&self, index: usize) -> Option<*mut u8> {
        let count = self.counts[index].get().checked_sub(1)?;
        self.counts[index].set(count);
        prefetch_for_write(self.stacks[index][usize::from(count)].get());
        Some(self.stacks[index][usize::from(count) + 1].get())
    }

    /// Returns whether there was room for `block`.
    #[inline(always)]
    fn push_block(&self, class: SizeClass, block: *mut u8) -> bool {
        let count = usize::from(self.counts[class.index].get()) + 1;
        let has_room = count <= MAX_BLOCK_COUNT && count * class.size <= MAX_CLASS_BYTES;
        if has_room {
            self.counts[class.index].set(count as u8);
            self.stacks[class.index][count].set(block);
        }
        has_room
    }
}

impl Drop for FreeBlocks {
    fn drop(&mut self) {
        for index in 0..CLASS_COUNT {
            while let Some(block) = self.pop_block(index) {
                // SAFETY: mimalloc has allocated the block, which nothing else refers to.
                unsafe { libmimalloc_sys::mi_free(block.cast()) }
            }
        }
    }
}

thread_local! {
    static FREE_BLOCKS: FreeBlocks = const {
        FreeBlocks {
            counts: [const { Cell::new(0) }; CLASS_COUNT],
            stacks: [const { [const { Cell::new(null_mut()) }; MAX_BLOCK_COUNT + 1] }; CLASS_COUNT],
        }
    };
}

/// mimalloc, behind the free blocks of each thread.
pub(super) struct ReusingAllocator;

// SAFETY: Every block is from mimalloc, with the layout of its class if it has one, and is in use or in one stack.
// `thread_local!` does not call the global allocator.
unsafe impl GlobalAlloc for ReusingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::new(layout.size(), layout.align());
        let block =
            class.and_then(|class| FREE_BLOCKS.try_with(|it| it.pop_block(class.index)).ok()?);
        // SAFETY: Neither layout has the size 0.
        block.unwrap_or_else(|| unsafe {
            MiMalloc.alloc(class.map_or(layout, SizeClass::get_layout))
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::new(layout.size(), layout.align());
        // SAFETY: Neither layout has the size 0.
        unsafe { MiMalloc.alloc_zeroed(class.map_or(layout, SizeClass::get_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::new(layout.size(), layout.align());
        if class
            .is_none_or(|class| FREE_BLOCKS.try_with(|it| it.push_block(class, block)) != Ok(true))
        {
            // SAFETY: `block` was allocated with this layout.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, SizeClass::get_layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let classes = [layout.size(), new_size].map(|size| SizeClass::new(size, layout.align()));
        // SAFETY: The caller has promised that `block` has `layout`, and that `new_size` suits its alignment.
        unsafe {
            match classes {
                [None, None] => MiMalloc.realloc(block, layout, new_size),
                [old, new] if old == new => block,
                _ => {
                    let target =
                        self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                    if !target.is_null() {
                        target.copy_from_nonoverlapping(block, new_size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    target
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_index_has_one_size_that_holds_its_allocations() {
        let mut sizes = [None; CLASS_COUNT];
        for size in 1..=LIMITS[1] {
            let class = SizeClass::new(size, 1).unwrap();
            assert!(
                class.size >= size && *sizes[class.index].get_or_insert(class.size) == class.size
            );
        }
        let count_bytes = |size: &usize| MAX_CLASS_BYTES.min(MAX_BLOCK_COUNT * size);
        assert!(sizes.iter().flatten().map(count_bytes).sum::<usize>() < 4 << 20);
        assert!(SizeClass::new(LIMITS[1] + 1, 1).is_none() && SizeClass::new(32, 32).is_none());
    }

    #[test]
    fn the_last_freed_block_is_reused_and_resized_vectors_keep_their_bytes() {
        let get_address = |vector: Vec<u8>| std::hint::black_box(&vector).as_ptr().addr();
        assert_eq!(get_address(Vec::with_capacity(100)), get_address(Vec::with_capacity(97)));
        let mut vectors: Vec<_> = (0..=u8::MAX).map(|byte| vec![byte]).collect();
        for length in (1..8000).step_by(97).chain((1..8000).step_by(311).rev()) {
            for (byte, vector) in (0..=u8::MAX).zip(&mut vectors) {
                vector.resize(length, byte);
                vector.shrink_to_fit();
                assert!(vector.iter().all(|&it| it == byte));
            }
        }
    }
}
