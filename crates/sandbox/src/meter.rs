//! Counts memory as it is allocated: for each thread of any process, and against the limit of a sandbox.
//!
//! The system's own limits do not serve. They count address space, which an allocator reserves by the gigabyte, and they
//! make an allocation fail, which some libraries report as an error in their input.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    sync::atomic::{AtomicIsize, Ordering::Relaxed},
};

/// The exit code of a sandbox that has reached its limit.
pub(crate) const OUT_OF_MEMORY: i32 = 86;

thread_local!(static THREAD_BYTES: Cell<isize> = const { Cell::new(0) });
/// Zero, but while a sandbox has a job. Only then are the other two kept.
static LIMIT: AtomicIsize = AtomicIsize::new(0);
static JOB_BYTES: AtomicIsize = AtomicIsize::new(0);
static PEAK_BYTES: AtomicIsize = AtomicIsize::new(0);

/// An allocator that counts. Limits of memory hold only if the program's global allocator goes through one.
pub struct Metered<A>(pub A);

/// What this thread has allocated, less what it has freed. Only the difference between two readings means anything.
pub fn thread_bytes() -> isize {
    THREAD_BYTES.get()
}

/// From now on the process ends if it allocates more than this beyond what it has.
pub(crate) fn begin_job(limit: usize) {
    JOB_BYTES.store(0, Relaxed);
    PEAK_BYTES.store(0, Relaxed);
    LIMIT.store(limit.clamp(1, isize::MAX as usize / 2) as isize, Relaxed);
}

pub(crate) fn is_in_job() -> bool {
    LIMIT.load(Relaxed) != 0
}

/// Gives the most that the job had at once.
pub(crate) fn end_job() -> usize {
    LIMIT.store(0, Relaxed);
    PEAK_BYTES.load(Relaxed) as usize
}

#[inline]
fn count(change: isize) {
    THREAD_BYTES.set(THREAD_BYTES.get().wrapping_add(change));
    let limit = LIMIT.load(Relaxed);
    if limit != 0 {
        let bytes = JOB_BYTES.fetch_add(change, Relaxed).saturating_add(change);
        if bytes > limit {
            // SAFETY: it takes no pointer, and does not return.
            unsafe { libc::_exit(OUT_OF_MEMORY) };
        }
        PEAK_BYTES.fetch_max(bytes, Relaxed);
    }
}

// SAFETY: every call goes to `A` as it came, and counting neither allocates nor unwinds.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Metered<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's promise.
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's promise.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: the caller's promise.
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as isize - layout.size() as isize);
        // SAFETY: the caller's promise.
        unsafe { self.0.realloc(block, layout, size) }
    }
}
