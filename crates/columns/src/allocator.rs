//! An allocator that gives a thread back the buffer that it freed last, which is still in its cache.
//!
//! Every kernel allocates its result, and most results live for a microsecond. A general allocator hands out all the
//! blocks of a page before it reuses one, so each size of temporary would wander through as much memory as the cache
//! holds.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::UnsafeCell,
    ffi::{c_int, c_long},
    ptr::{self, null_mut},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use baton_sandbox::Metered;
use mimalloc::MiMalloc;

/// Blocks are counted here, behind the stacks, so that the count costs most allocations nothing.
const HEAP: Metered<MiMalloc> = Metered(MiMalloc);

/// Sizes up to `1 << SMALL_BITS` go in steps of 16 bytes.
const SMALL_BITS: u32 = 9;
const SMALL_CLASSES: usize = (1 << SMALL_BITS) / 16;
/// From there up to `1 << SLICE_BITS` each doubling has four sizes, as in mimalloc, so rounding wastes nothing more.
const SLICE_BITS: u32 = 16;
const MEDIUM_CLASSES: usize = SMALL_CLASSES + 4 * (SLICE_BITS - SMALL_BITS) as usize;
/// mimalloc gives a larger block whole slices of that size, with room for a header, so 128 KiB would take 192. Each
/// number of slices from 2 up to this is a class, whose blocks are one page smaller than those slices.
const MOST_SLICES: usize = 17;
const CLASSES: usize = MEDIUM_CLASSES + MOST_SLICES - 1;
/// What Arrow asks for. It also keeps a vector from straddling two cache lines.
const LARGE_ALIGNMENT: usize = 128;
/// mimalloc's blocks of whole pages start on a page. Asked for any less, it does not notice, and takes the next size.
const PAGE_BYTES: usize = 4 << 10;
/// The most blocks of one size that a thread holds. Any more would have left the cache anyway.
const DEPTH: usize = 48;
/// What one thread may hold in all.
const SPARE_BYTES: usize = 4 << 20;
const FRUGAL_SPARE_BYTES: usize = 1 << 20;

/// A free block keeps its first page, which links it to the next. So a smaller one would give back too little.
const LEAST_TRIMMED_BYTES: usize = 3 * PAGE_BYTES;
const TRIMMED_BYTES_OF_A_SIZE: usize = 4 << 20;

/// Free memory goes back to the system after so many milliseconds. It then has to be zeroed again, and each iteration
/// wants about as much as the one before has freed. A worker that is idle or near its budget does not wait for this.
const PURGE_DELAY_MS: c_long = 10_000;
/// mimalloc's own default.
const FRUGAL_PURGE_DELAY_MS: c_long = 1_000;
/// The number of `mi_option_purge_delay`.
const PURGE_DELAY_OPTION: c_int = 15;

static MOST_SPARE_BYTES: AtomicUsize = AtomicUsize::new(SPARE_BYTES);

/// mimalloc, behind a stack of free blocks for each thread and size. For `#[global_allocator]`.
pub struct Allocator;

impl Allocator {
    /// A frugal process has no huge pages, and keeps few free blocks. That costs page faults.
    pub fn set_frugal(is_frugal: bool) {
        let delay = if is_frugal { FRUGAL_PURGE_DELAY_MS } else { PURGE_DELAY_MS };
        // SAFETY: it may be called at any time. `MIMALLOC_PURGE_DELAY` still overrides it.
        unsafe { mi_option_set_default(PURGE_DELAY_OPTION, delay) };
        let spare_bytes = if is_frugal { FRUGAL_SPARE_BYTES } else { SPARE_BYTES };
        if MOST_SPARE_BYTES.load(Relaxed) == spare_bytes {
            return;
        }
        MOST_SPARE_BYTES.store(spare_bytes, Relaxed);
        // SAFETY: the call takes no pointer, and a failure changes nothing.
        #[cfg(target_os = "linux")]
        unsafe {
            libc::prctl(libc::PR_SET_THP_DISABLE, c_long::from(is_frugal), 0 as c_long, 0 as c_long, 0 as c_long)
        };
    }

    /// Whether this thread keeps free blocks, as each does at first. One that frees what others have allocated would only hoard them.
    pub fn set_keeping(is_keeping: bool) {
        with_spare(|spare| spare.is_closed = !is_keeping);
    }

    /// Gives back to the system what is free, but for the blocks that other threads keep for themselves.
    pub fn trim() {
        with_spare(Spare::give_back_all);
        // SAFETY: it may be called at any time.
        unsafe { mi_collect(true) };
    }

    /// Also gives back the free blocks that lie between used ones, where mimalloc itself gives back only runs of
    /// 512 KiB that are wholly free. It takes milliseconds, so it is for an idle process.
    pub fn trim_between_blocks() {
        Self::trim();
        #[cfg(target_os = "linux")]
        for layout in (0..MEDIUM_CLASSES).map(layout_of).filter(|layout| layout.size() >= LEAST_TRIMMED_BYTES) {
            // SAFETY: nobody else has a block while it is allocated here. Only pages that are wholly within it are
            // dropped, and it is freed once, with its layout.
            unsafe {
                let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
                // The free blocks come first.
                let blocks = Vec::from_iter((0..TRIMMED_BYTES_OF_A_SIZE / layout.size()).map(|_| HEAP.alloc(layout)));
                for block in blocks.into_iter().filter(|block| !block.is_null()) {
                    let skipped = block.align_offset(page_bytes).min(layout.size());
                    let bytes = (layout.size() - skipped) / page_bytes * page_bytes;
                    libc::madvise(block.add(skipped).cast(), bytes, libc::MADV_DONTNEED);
                    HEAP.dealloc(block, layout);
                }
            }
        }
        Self::trim();
    }
}

unsafe extern "C" {
    fn mi_collect(force: bool);
    fn mi_option_set_default(option: c_int, value: c_long);
}

/// The stacks are arrays, and not lists through the blocks: following a pointer into a cold block stalls the thread.
struct Spare {
    blocks: [[*mut u8; DEPTH]; CLASSES],
    counts: [u8; CLASSES],
    /// How many blocks at the bottom of each stack have not been used since [`Spare::give_back_idle`] last ran.
    idle: [u8; CLASSES],
    bytes: usize,
    is_closed: bool,
}

thread_local! {
    static SPARE: UnsafeCell<Spare> = const {
        let (blocks, counts, idle) = ([[null_mut(); DEPTH]; CLASSES], [0; CLASSES], [0; CLASSES]);
        UnsafeCell::new(Spare { blocks, counts, idle, bytes: 0, is_closed: false })
    };
}

// SAFETY: a block of a class is always allocated and freed with that class's layout, which covers any layout of the
// class, and a block is on at most one stack.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = class_of(layout) else {
            // SAFETY: the caller's promise.
            return unsafe { HEAP.alloc(layout) };
        };
        // SAFETY: no class is empty.
        with_spare(|spare| spare.pop(class)).flatten().unwrap_or_else(|| unsafe { HEAP.alloc(layout_of(class)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives the block up, and it has the layout of its class, if it has a class.
        unsafe {
            match class_of(layout) {
                Some(class) if with_spare(|spare| spare.push(class, block)) == Some(true) => {}
                class => HEAP.dealloc(block, class.map_or(layout, layout_of)),
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise; and a block that is not null has the size that was asked for.
        unsafe {
            if class_of(layout).is_none() {
                return HEAP.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the size is valid for the alignment, and that the block has `old`.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            match (class_of(old), class_of(new)) {
                (None, None) => HEAP.realloc(block, old, size),
                (before, after) if before == after => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, size.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

/// `None` in a thread that is ending.
#[inline]
fn with_spare<R>(f: impl FnOnce(&mut Spare) -> R) -> Option<R> {
    // SAFETY: nothing that runs inside `f` allocates through this allocator, so there is no second reference.
    SPARE.try_with(|spare| f(unsafe { &mut *spare.get() })).ok()
}

impl Spare {
    #[inline]
    fn pop(&mut self, class: usize) -> Option<*mut u8> {
        let count = self.counts[class].checked_sub(1)?;
        self.counts[class] = count;
        self.idle[class] = self.idle[class].min(count);
        self.bytes -= layout_of(class).size();
        Some(self.blocks[class][count as usize])
    }

    /// Gives whether there was room.
    ///
    /// # Safety
    ///
    /// `block` is of this class, and nobody else uses it.
    #[inline]
    unsafe fn push(&mut self, class: usize, block: *mut u8) -> bool {
        if self.is_closed {
            return false;
        }
        while self.bytes > MOST_SPARE_BYTES.load(Relaxed) {
            self.give_back_idle();
        }
        let Some(place) = self.blocks[class].get_mut(self.counts[class] as usize) else { return false };
        *place = block;
        self.counts[class] += 1;
        self.bytes += layout_of(class).size();
        true
    }

    /// Twice in a row, this gives back everything.
    #[cold]
    fn give_back_idle(&mut self) {
        for class in 0..CLASSES {
            let (idle, count) = (self.idle[class] as usize, self.counts[class] as usize);
            for &block in &self.blocks[class][..idle] {
                // SAFETY: it was allocated with this layout.
                unsafe { HEAP.dealloc(block, layout_of(class)) };
            }
            self.blocks[class].copy_within(idle..count, 0);
            self.counts[class] -= self.idle[class];
            self.idle[class] = self.counts[class];
            self.bytes -= idle * layout_of(class).size();
        }
    }

    fn give_back_all(&mut self) {
        while self.bytes > 0 {
            self.give_back_idle();
        }
    }
}

impl Drop for Spare {
    fn drop(&mut self) {
        self.give_back_all();
    }
}

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    let last = layout.size().wrapping_sub(1);
    if last < 1 << SMALL_BITS {
        return (layout.align() <= 16).then_some(last / 16);
    }
    let class = match last.ilog2() {
        doubling @ ..SLICE_BITS => SMALL_CLASSES + 4 * (doubling - SMALL_BITS) as usize + (last >> (doubling - 2) & 3),
        _ => MEDIUM_CLASSES + (last.saturating_add(PAGE_BYTES) >> SLICE_BITS) - 1,
    };
    (class < CLASSES && layout.align() <= LARGE_ALIGNMENT).then_some(class)
}

#[inline]
fn layout_of(class: usize) -> Layout {
    let (size, alignment) = match class.checked_sub(SMALL_CLASSES) {
        None => (16 * (class + 1), 16),
        Some(_) if class >= MEDIUM_CLASSES => (((class - MEDIUM_CLASSES + 2) << SLICE_BITS) - PAGE_BYTES, PAGE_BYTES),
        Some(large) => {
            let size = (5 + large % 4) << (large / 4 + SMALL_BITS as usize - 2);
            (size, if size.is_multiple_of(PAGE_BYTES) { PAGE_BYTES } else { LARGE_ALIGNMENT })
        }
    };
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(size, alignment) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_gets_the_smallest_class_that_holds_it() {
        for size in 1..(MOST_SLICES << SLICE_BITS) + 10 {
            let Some(class) = class_of(Layout::from_size_align(size, 8).unwrap()) else { continue };
            assert!(class < CLASSES && size <= layout_of(class).size());
            assert!(class == 0 || size > layout_of(class - 1).size());
        }
    }

    #[test]
    fn the_columns_of_full_batches_lie_side_by_side() {
        let layout = Layout::array::<i32>(crate::BATCH_ROWS).unwrap();
        // SAFETY: each block is freed once, with its layout.
        unsafe {
            let mut blocks = [(); 64].map(|()| Allocator.alloc(layout));
            blocks.sort_unstable();
            let closest = blocks.windows(2).map(|pair| pair[1].addr() - pair[0].addr()).min();
            blocks.into_iter().for_each(|block| Allocator.dealloc(block, layout));
            assert_eq!(closest, Some(128 << 10));
        }
    }

    #[test]
    fn the_number_of_the_purge_delay_is_that_of_this_mimalloc() {
        unsafe extern "C" {
            fn mi_option_get(option: c_int) -> c_long;
        }
        // SAFETY: it may be called at any time.
        let delay = || unsafe { mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(delay(), FRUGAL_PURGE_DELAY_MS);
        Allocator::set_frugal(false);
        assert_eq!(delay(), PURGE_DELAY_MS);
    }

    #[test]
    fn a_thread_can_do_without_free_blocks() {
        let layout = Layout::new::<[u8; 4096]>();
        for (is_keeping, kept_bytes) in [(false, 0), (true, 4096)] {
            Allocator::set_keeping(is_keeping);
            with_spare(Spare::give_back_all);
            // SAFETY: the block is freed once, with its layout.
            unsafe { Allocator.dealloc(Allocator.alloc(layout), layout) };
            assert_eq!(with_spare(|spare| spare.bytes), Some(kept_bytes));
        }
    }

    #[test]
    fn the_block_that_was_freed_last_comes_first() {
        let layout = Layout::new::<[u8; 4000]>();
        // SAFETY: each block is freed once, with its layout.
        unsafe {
            let (first, second) = (Allocator.alloc(layout), Allocator.alloc(layout));
            Allocator.dealloc(first, layout);
            Allocator.dealloc(second, layout);
            assert_eq!(Allocator.alloc_zeroed(layout), second);
            assert_eq!(*second.cast::<[u8; 4000]>(), [0; 4000]);
            Allocator.dealloc(second, layout);
        }
    }
}
