//! The memory that this process really has, on Linux.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    sync::LazyLock,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// About so much of the program is in use at any time, and would be back at once.
const BUSY_PROGRAM_BYTES: u64 = 24 << 20;
/// Should up to twice as much be in use, this bounds the cost of fetching it again and again.
const RELEASE_GAP: Duration = Duration::from_millis(20);

/// This process's resident memory. It takes one system call.
pub fn resident_bytes() -> Option<u64> {
    size(1)
}

/// A field of `statm`: 1 is all that is resident, and 2 the part of that which is backed by files.
fn size(field: usize) -> Option<u64> {
    static SIZES: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let mut line = [0; 128];
    let length = SIZES.as_ref()?.read_at(&mut line, 0).ok()?;
    let pages: u64 = str::from_utf8(&line[..length]).ok()?.split(' ').nth(field)?.parse().ok()?;
    // SAFETY: `sysconf` only reads.
    Some(pages * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64)
}

/// Linux splits a huge page when it is told that a part of it is cold. Since 6.12 it then frees the pages of zeros.
#[cfg(target_os = "linux")]
pub(crate) fn split_huge_pages() {
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    /// The allocator gives memory back in such slices, so what is left of a huge page has at least one.
    const SLICE_BYTES: usize = 64 << 10;
    let Ok(maps) = std::fs::read_to_string("/proc/self/maps") else { return };
    let writable = maps.lines().filter_map(|line| {
        let (start, end) = line.split_once(" rw-p ")?.0.split_once('-')?;
        Some((usize::from_str_radix(start, 16).ok()?, usize::from_str_radix(end, 16).ok()?))
    });
    let huge_pages =
        writable.flat_map(|(start, end)| (start.next_multiple_of(HUGE_PAGE_BYTES)..end).step_by(HUGE_PAGE_BYTES));
    for start in huge_pages {
        let mut resident = [0u8; HUGE_PAGE_BYTES / 4096];
        // SAFETY: the list has a byte for each page. Neither call changes what memory holds, whatever is mapped there.
        unsafe {
            libc::mincore(start as *mut libc::c_void, HUGE_PAGE_BYTES, resident.as_mut_ptr());
            if resident.iter().any(|page| page & 1 == 1) {
                for slice in (start..start + HUGE_PAGE_BYTES).step_by(SLICE_BYTES) {
                    libc::madvise(slice as *mut libc::c_void, 1, libc::MADV_COLD);
                }
            }
        }
    }
}

/// Unmaps the pages of the program's code and constants, most of which served only to plan a run. This frees no memory
/// by itself: they stay in the system's cache, from which it can then drop them first.
pub(crate) fn release_program() {
    static LAST: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last = LAST.lock();
    let is_recent = last.is_some_and(|last| last.elapsed() < RELEASE_GAP);
    if size(2).is_none_or(|bytes| bytes < BUSY_PROGRAM_BYTES * if is_recent { 2 } else { 1 }) {
        return;
    }
    *last = Some(Instant::now());
    #[cfg(target_os = "linux")]
    {
        unsafe extern "C" fn release(object: *mut libc::dl_phdr_info, _: usize, _: *mut libc::c_void) -> libc::c_int {
            // SAFETY: the loader describes a loaded object. A segment that cannot be written is as it is in the file,
            // from which its pages come back when they are touched. Only pages that are wholly within it are dropped.
            unsafe {
                let (object, page_bytes) = (&*object, libc::sysconf(libc::_SC_PAGESIZE) as usize);
                let segments = std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
                for segment in segments.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0) {
                    let start = (object.dlpi_addr + segment.p_vaddr) as usize;
                    let (start, end) = (start.next_multiple_of(page_bytes), start + segment.p_filesz as usize);
                    let bytes = end.saturating_sub(start) / page_bytes * page_bytes;
                    libc::madvise(start as *mut libc::c_void, bytes, libc::MADV_DONTNEED);
                }
            }
            // The program itself comes first, and the libraries are small.
            1
        }
        // SAFETY: the callback has the type that is asked for, and does not use its data.
        unsafe { libc::dl_iterate_phdr(Some(release), std::ptr::null_mut()) };
    }
}
