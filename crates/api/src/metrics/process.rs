//! The metrics that any process has, under their usual names. They are left out where there is no `/proc`.
//!
//! The library has a collector for these, but it counts processor time in whole seconds.

use std::fs;

use super::Page;

/// Linux shows processor time in these units, whatever its own clock does.
const TICKS_PER_SECOND: f64 = 100.0;

pub(super) fn add_to(page: &Page) {
    if let Some(seconds) = cpu_seconds() {
        page.counter("process_cpu_seconds_total", "Processor time, user and system.", seconds);
    }
    if let Some(bytes) = baton_host::resident_bytes() {
        page.gauge("process_resident_memory_bytes", "Resident memory.", bytes);
    }
    if let Ok(files) = fs::read_dir("/proc/self/fd") {
        page.gauge("process_open_fds", "Open files and connections.", files.count() as u64);
    }
}

fn cpu_seconds() -> Option<f64> {
    let stat = fs::read_to_string("/proc/self/stat").ok()?;
    // The program's name comes before these, in brackets, and may hold anything.
    let user_and_kernel = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    Some(user_and_kernel.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()? / TICKS_PER_SECOND)
}
