//! Remembers who has paid for each page of the heap, so that a block may be freed by any thread, at any time.
//!
//! A block pays for the pages whose first byte it holds. No two blocks share such a byte, so one entry for each page is
//! enough, and no block needs a header. Most small blocks hold none, and cost one comparison. The few that do pay for a
//! whole page, which evens out over a megabyte.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ptr::null_mut,
    sync::atomic::{
        AtomicBool, AtomicIsize, AtomicPtr, AtomicU32,
        Ordering::{AcqRel, Acquire, Relaxed},
    },
};

const PAGE_BITS: u32 = 12;
/// The table has two levels. A leaf covers a gigabyte, and is made when that is first paid for.
const LEAF_BITS: u32 = 18;
const ADDRESS_BITS: u32 = 48;
/// How many accounts can be open at once.
pub(crate) const COUNTERS: usize = 1 << 14;
/// A thread adds to its payer's counter in steps of this, so that threads seldom contend for it.
const STEP_BYTES: isize = 256 << 10;
/// The id of no account.
pub(crate) const NOBODY: u32 = 0;

type Leaf = [AtomicU32; 1 << LEAF_BITS];

static LEAVES: [AtomicPtr<Leaf>; 1 << (ADDRESS_BITS - PAGE_BITS - LEAF_BITS)] =
    [const { AtomicPtr::new(null_mut()) }; _];
static ALL_COUNTERS: [Counter; COUNTERS] =
    [const { Counter { id: AtomicU32::new(NOBODY), bytes: AtomicIsize::new(0), is_stopped: AtomicBool::new(false) } };
        _];

thread_local! {
    static PAYER: Cell<u32> = const { Cell::new(NOBODY) };
    /// What has yet to be added to the payer's counter.
    static UNSETTLED_BYTES: Cell<isize> = const { Cell::new(0) };
    static GROWTH_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// The part of an account that the allocator uses. Pages may outlive their account, so it says whose it is now.
pub(crate) struct Counter {
    pub id: AtomicU32,
    pub bytes: AtomicIsize,
    pub is_stopped: AtomicBool,
}

pub(crate) fn counter(id: u32) -> &'static Counter {
    &ALL_COUNTERS[id as usize % COUNTERS]
}

/// The id of the account that pays for what this thread allocates.
#[inline]
pub(crate) fn payer() -> u32 {
    PAYER.get()
}

/// Gives the one before.
pub(crate) fn replace_payer(id: u32) -> u32 {
    settle();
    PAYER.replace(id)
}

/// How far this thread's allocations have risen from their lowest point since [`forget_growth`].
#[inline]
pub(crate) fn growth_bytes() -> usize {
    GROWTH_BYTES.get()
}

/// For memory that was allocated earlier, and is touched only now.
#[inline]
pub(crate) fn add_growth(bytes: usize) {
    GROWTH_BYTES.set(GROWTH_BYTES.get().saturating_add(bytes));
}

pub(crate) fn forget_growth() {
    settle();
    GROWTH_BYTES.set(0);
}

fn settle() {
    add(PAYER.get(), UNSETTLED_BYTES.replace(0));
}

fn add(id: u32, bytes: isize) {
    if bytes != 0 && counter(id).id.load(Relaxed) == id {
        counter(id).bytes.fetch_add(bytes, Relaxed);
    }
}

fn add_to_payer(bytes: isize) {
    GROWTH_BYTES.set(GROWTH_BYTES.get().saturating_add_signed(bytes));
    UNSETTLED_BYTES.set(UNSETTLED_BYTES.get() + bytes);
    if UNSETTLED_BYTES.get().abs() >= STEP_BYTES {
        settle();
    }
}

/// The first of the pages that a block pays for, and their size.
#[inline]
fn pages_of(block: *mut u8, size: usize) -> Option<(usize, isize)> {
    let [first, end] = [block.addr(), block.addr() + size].map(|address| address.div_ceil(1 << PAGE_BITS));
    (first < end).then(|| (first, ((end - first) << PAGE_BITS) as isize))
}

fn entry(page: usize) -> Option<&'static AtomicU32> {
    // SAFETY: a leaf is never freed.
    let leaf = unsafe { LEAVES.get(page >> LEAF_BITS)?.load(Acquire).as_ref() }?;
    Some(&leaf[page % leaf.len()])
}

#[cold]
fn new_entry(page: usize) -> Option<&'static AtomicU32> {
    let (place, layout) = (LEAVES.get(page >> LEAF_BITS)?, Layout::new::<Leaf>());
    // SAFETY: zeros are a valid leaf, and it is freed only if no other thread has seen it.
    unsafe {
        let leaf = System.alloc_zeroed(layout);
        if !leaf.is_null() && place.compare_exchange(null_mut(), leaf.cast(), AcqRel, Acquire).is_err() {
            System.dealloc(leaf, layout);
        }
    }
    entry(page)
}

#[inline]
fn charge(block: *mut u8, size: usize) -> *mut u8 {
    if let Some((page, bytes)) = pages_of(block, size)
        && payer() != NOBODY
        && !block.is_null()
        && let Some(entry) = entry(page).or_else(|| new_entry(page))
    {
        entry.store(payer(), Relaxed);
        add_to_payer(bytes);
    }
    block
}

#[inline]
fn refund(block: *mut u8, size: usize) {
    let Some((page, bytes)) = pages_of(block, size) else { return };
    let Some(entry) = entry(page) else { return };
    match entry.load(Relaxed) {
        NOBODY => return,
        id if id == payer() => add_to_payer(-bytes),
        id => add(id, -bytes),
    }
    entry.store(NOBODY, Relaxed);
}

/// An allocator that charges [accounts](crate::Account). They count only if it is the program's global allocator.
pub struct Charging<A>(pub A);

// SAFETY: every call goes to `A` as it came, and the bookkeeping neither allocates through it nor unwinds.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Charging<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise.
        charge(unsafe { self.0.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise.
        charge(unsafe { self.0.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // The refund comes first, as another thread may have the block right afterwards.
        refund(block, layout.size());
        // SAFETY: the caller's promise.
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        refund(block, layout.size());
        // SAFETY: the caller's promise.
        charge(unsafe { self.0.realloc(block, layout, size) }, size)
    }
}
