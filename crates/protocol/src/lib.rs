//! Versions, markers, alignment, credit and commit, as pure state machines.

pub mod view;

/// Version `i` is the state that iteration `i` uses. They count from 1; 0 stands for the work before the loop.
pub type Version = u64;

/// One attempt at a run, by one set of workers. A failure ends it, and the next goes on from the last saved version.
pub type Epoch = u64;
