//! Work on many bytes that has to be done in the middle of a task, such as the checksum of a large frame.

use tokio::runtime::{Handle, RuntimeFlavor};

/// From this size on, copying or digesting takes milliseconds, and many times that on a crowded machine.
pub const MANY_BYTES: usize = 4 << 20;

/// Does `work` on so many bytes, on the spot. If they are many, another thread meanwhile runs the other tasks, so the
/// node still answers its peers. All of the caller's own task waits, so one that renews a lease needs
/// [`Host::compute`](crate::Host::compute) instead.
pub fn in_place<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    let has_threads = || Handle::try_current().is_ok_and(|tasks| tasks.runtime_flavor() == RuntimeFlavor::MultiThread);
    if bytes >= MANY_BYTES && has_threads() { tokio::task::block_in_place(work) } else { work() }
}
