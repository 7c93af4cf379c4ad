//! One node: its share of each run, Loop End, saving and recovery.
//!
//! All workers are alike. A run first waits for its turn (`admission`).
//! For each epoch of it one worker is the **lead**: it picks the **crew**, holds Loop End and
//! saves versions (`lead`). Every worker of the crew, the lead too, runs its **share** of the stages (`share`). In the
//! background each worker looks for runs that have lost their lead and files that have lost a copy (`cluster`). Any
//! worker answers any client (`requests`, `pages`).

mod admission;
mod cluster;
mod deliveries;
mod ipc;
mod lead;
mod message;
mod meter;
mod node;
mod outline;
mod pages;
mod requests;
mod share;
mod shared;
mod submission;
mod tuning;
mod vitals;

pub use node::{Config, Worker};
pub use requests::Terms;
pub use submission::check;
pub use tuning::Tuning;
pub use vitals::Vitals;
