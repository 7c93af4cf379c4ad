//! Runs work whose cost nobody can bound in a child process, with limits of memory and time.
//!
//! A thread cannot be stopped from outside, and a Rust process survives neither a stack overflow nor a failed
//! allocation. So code that an analyst's input can drive to any of those runs in a **sandbox**: this same program,
//! started again, which serves one [`Task`] at a time over a socket and can be killed at any moment. Sandboxes are
//! reused, so a small call costs about as much as waking another thread.
//!
//! To add a task, write a function from bytes to bytes, add it to the list that `main` gives to [`init`], and use
//! [`call`]. A task that reads or gives its data in pieces uses [`ask`], and its caller a [`Job`].
//!
//! The sandbox contains accidents. It is no security boundary: it runs as the same user as its parent.
//!
//! Work that stays in the process has lighter guards: [`catch_panic`], the count of [`thread_bytes`], and the
//! [`Account`] that its memory is charged to.

mod account;
mod child;
mod frame;
mod guard;
mod job;
mod meter;
mod pages;
mod pool;
mod retries;
mod supervisor;
mod total;

use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    time::Duration,
};

pub use account::{Account, Payer, Shortage, check_memory, ensure_memory, ensure_memory_to_append};
pub use child::{ask, init, is_available, report_progress};
pub use guard::{Guarded, start_guard};
pub use job::{Event, Job, Reply, call, call_with_progress};
pub use meter::{Metered, thread_bytes};
pub use pages::Charging;
pub use retries::Retries;
pub use supervisor::{CancelOnDrop, Supervisor};
pub use total::limit_total;

/// Something that a sandbox can do.
#[derive(Clone, Copy)]
pub struct Task {
    /// Distinct among a program's tasks.
    pub name: &'static str,
    /// From the request to the reply.
    pub run: fn(Vec<u8>) -> Vec<u8>,
}

/// What one job may take.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most that it may have allocated at once, its request included.
    pub memory_bytes: usize,
    /// The most processor time until its reply, or between two of its questions. A busy machine does not use it up.
    pub processor_time: Option<Duration>,
    /// Whether the caller holds no lock, so that its [`Supervisor`] may suspend the job in favour of other work.
    pub may_yield: bool,
}

/// Why a job gave no reply. The message is the rest of a sentence about the work.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    /// It reached this limit of memory.
    #[error("needs over {} MiB of memory", .0 >> 20)]
    Memory(usize),
    /// It reached its limit of processor time.
    #[error("takes too much processor time")]
    Time,
    /// It panicked, overflowed its stack, or died of another fault of its own. A panic's message may quote data, so it
    /// is not displayed.
    #[error("crashed")]
    Crash(String),
    /// Its [`Supervisor`] was cancelled.
    #[error("was cancelled")]
    Cancelled,
    /// It was killed, as all sandboxes together had passed this limit. [`call`] and [`Retries`] never give this.
    #[error("had to give way, as the worker's child processes need over {} MiB in all", .0 >> 20)]
    Crowded(u64),
    /// The machine could not start a sandbox, or something else killed it. That says nothing about the work.
    #[error("could not be done in a child process: {0}")]
    Unavailable(String),
}

/// Runs `work` here, and gives the start of the message if it panics. The caller must then drop whatever `work` may
/// have left half changed. A [`Shortage`] is no fault of the work's, and goes on to [`Account::run`].
pub fn catch_panic<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|panic| {
        if panic.is::<Shortage>() {
            resume_unwind(panic);
        }
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        format!("{:.300}", message.unwrap_or("no reason given"))
    })
}
