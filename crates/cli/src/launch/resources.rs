//! What this host has to give.

use std::{fs, num::NonZero, path::Path};

/// With a smaller budget a worker could take no run at all. Many idle workers use far less than theirs.
const LEAST_MEMORY_BYTES: u64 = 256 << 20;

/// The cores that this process may use, by its affinity and its control group.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

/// Compute threads for each of `workers` on this host.
pub fn threads_each(workers: usize) -> usize {
    cores().div_ceil(workers)
}

/// A memory budget for each of `workers` on this host. A quarter is left for what budgets do not count.
pub fn memory_each(workers: usize) -> u64 {
    // SAFETY: `sysconf` only reads.
    let (pages, page_bytes) = unsafe { (libc::sysconf(libc::_SC_PHYS_PAGES), libc::sysconf(libc::_SC_PAGESIZE)) };
    let physical = pages.max(0) as u64 * page_bytes.max(0) as u64;
    let usable = control_group_limit().map_or(physical, |limit| limit.min(physical));
    (usable / 4 * 3 / workers as u64).max(LEAST_MEMORY_BYTES)
}

/// The tightest memory limit of this process's control groups and their ancestors, in either version's layout.
fn control_group_limit() -> Option<u64> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let paths = groups.lines().filter_map(|line| line.split_once(":/")).map(|(_, path)| Path::new(path));
    let files = paths.flat_map(Path::ancestors).flat_map(|group| {
        let root = Path::new("/sys/fs/cgroup");
        [root.join(group).join("memory.max"), root.join("memory").join(group).join("memory.limit_in_bytes")]
    });
    files.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

pub fn host_name() -> String {
    let mut name = [0u8; 256];
    // SAFETY: the buffer is longer than the length given, so it also stays terminated.
    unsafe { libc::gethostname(name.as_mut_ptr().cast(), name.len() - 1) };
    let name = std::ffi::CStr::from_bytes_until_nul(&name).unwrap_or_default().to_string_lossy();
    if name.is_empty() { "localhost".into() } else { name.into_owned() }
}
