//! Work that must not be in anyone's way: it gets the processor and the disk when nothing else wants them.

use std::{
    fs::File,
    io::{self, Write},
    panic::{AssertUnwindSafe, catch_unwind},
    path::Path,
    thread,
};

/// So much is written, and sent to the device, at a time.
const STEP_BYTES: usize = 1 << 20;

/// Runs the job on a thread of its own, with the lowest priority. The process does not wait for it when it exits.
pub(crate) fn spawn(job: impl FnOnce() + Send + 'static) {
    let run = move || {
        lower_priority();
        // Whoever waits for a job that has panicked would wait for ever.
        catch_unwind(AssertUnwindSafe(job)).unwrap_or_else(|_| std::process::abort());
    };
    thread::Builder::new().name("idle".into()).spawn(run).expect("the system has a thread to spare");
}

/// Writes a file without leaving its pages behind. The kernel would write dirty ones out in bursts of gigabytes, and a
/// checkpoint's fsync would queue behind them. This way it waits for one step at most. Clean ones would be a second copy
/// of rows that are in memory, and a virtual machine pays dearly for each page that it has not used before.
pub(crate) fn write(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    for step in contents.chunks(STEP_BYTES) {
        file.write_all(step)?;
        #[cfg(target_os = "linux")]
        if contents.len() > STEP_BYTES / 8 {
            let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
            let descriptor = std::os::fd::AsRawFd::as_raw_fd(&file);
            // SAFETY: the descriptor is open, and no memory is passed. If these fail, the pages are written later.
            unsafe {
                libc::sync_file_range(descriptor, 0, 0, flags);
                libc::posix_fadvise(descriptor, 0, 0, libc::POSIX_FADV_DONTNEED);
            }
        }
    }
    Ok(())
}

/// Only on Linux does a thread have priorities of its own.
fn lower_priority() {
    // SAFETY: the calls take no pointer, and a failure changes nothing.
    #[cfg(target_os = "linux")]
    unsafe {
        const THIS_THREAD: libc::c_int = 1;
        const IDLE_CLASS: libc::c_int = 3 << 13;
        libc::setpriority(libc::PRIO_PROCESS, 0, 19);
        libc::syscall(libc::SYS_ioprio_set, THIS_THREAD, 0, IDLE_CLASS);
    }
}
