//! Turns a failed allocation of a memory server into a graceful stop.
//!
//! All servers have the same limits and the same clients, so they can run out of memory together.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr};
use std::time::Duration;
use std::{io, ptr, thread};

/// It covers what the event loops allocate until they stop, and the save. Its pages are never touched, so
/// it counts only against `RLIMIT_AS`, `RLIMIT_DATA` and the commit limit, which make allocations fail.
const RESERVE_BYTES: usize = 256 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// It is null before [`terminate_on_failed_allocation`], and stays set once it is unmapped.
static RESERVE: AtomicPtr<libc::c_void> = AtomicPtr::new(ptr::null_mut());
static HAS_FAILED: AtomicBool = AtomicBool::new(false);

#[cfg(feature = "mimalloc")]
#[global_allocator]
static ALLOCATOR: RetryingAllocator<mimalloc::MiMalloc> = RetryingAllocator(mimalloc::MiMalloc);
#[cfg(not(feature = "mimalloc"))]
#[global_allocator]
static ALLOCATOR: RetryingAllocator<std::alloc::System> = RetryingAllocator(std::alloc::System);

/// Makes the first failed allocation free a reserve and raise `SIGTERM`, which the caller handles.
/// An allocation then waits until it succeeds, since an abort would discard the memory.
pub(crate) fn terminate_on_failed_allocation() -> io::Result<()> {
    // glibc aborts if it cannot allocate the record of a thread-local destructor. A thread that got no arena
    // maps memory for each record, whereas the main arena has room for them.
    #[cfg(all(feature = "mimalloc", target_env = "gnu"))]
    // SAFETY: The call only sets a parameter, under the lock of the main arena.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1)
    };
    let (access, flags) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: A new anonymous mapping overlaps no other.
    let reserve = unsafe { libc::mmap(ptr::null_mut(), RESERVE_BYTES, access, flags, -1, 0) };
    if reserve == libc::MAP_FAILED {
        return Err(io::Error::last_os_error());
    }
    RESERVE.store(reserve, SeqCst);
    Ok(())
}

/// Returns whether an allocation has failed since [`terminate_on_failed_allocation`].
pub(crate) fn has_allocation_failed() -> bool {
    HAS_FAILED.load(SeqCst)
}

#[inline(always)]
fn allocate_with_retries(allocate: impl Fn() -> *mut u8) -> *mut u8 {
    loop {
        let pointer = allocate();
        if !pointer.is_null() || !prepare_retry() {
            return pointer;
        }
    }
}

/// Returns whether to repeat an allocation that has failed. It must neither allocate nor unwind.
#[cold]
fn prepare_retry() -> bool {
    let reserve = RESERVE.load(SeqCst);
    if reserve.is_null() {
        return false;
    }
    if HAS_FAILED.swap(true, SeqCst) {
        thread::sleep(RETRY_DELAY);
    } else {
        // SAFETY: Nothing refers to the reserve, and only one thread reaches this branch.
        unsafe { libc::munmap(reserve, RESERVE_BYTES) };
        _ = signal_hook::low_level::raise(libc::SIGTERM);
    }
    true
}

struct RetryingAllocator<A>(A);

// SAFETY: Each method passes its arguments to the same method of `A`, and returns its result. A call is
// repeated only after it has failed, which changes no block.
unsafe impl<A: GlobalAlloc> GlobalAlloc for RetryingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As above.
        allocate_with_retries(|| unsafe { self.0.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As above.
        allocate_with_retries(|| unsafe { self.0.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: As above.
        allocate_with_retries(|| unsafe { self.0.realloc(pointer, layout, new_size) })
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: As above.
        unsafe { self.0.dealloc(pointer, layout) }
    }
}
