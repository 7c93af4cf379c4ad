//! One node: its share of each run, Loop End, saving and recovery.
//!
//! All workers are alike, and any of them answers any client (`clients`). A run first waits for its turn (`admission`).
//! For each epoch of it one worker is the **lead**: it picks the **crew**, holds Loop End and saves versions (`lead`).
//! Every worker of the crew, the lead too, runs its **share** of the stages (`share`), within the worker's `memory`,
//! and counts what it does (`meter`). In the background each worker looks for runs that have lost their lead and files
//! that have lost a copy (`cluster`). What workers say to each other (`message`) comes in by the `door`.

mod admission;
mod clients;
mod cluster;
mod door;
mod dry_run;
mod inputs;
mod ipc;
mod lead;
mod memory;
mod message;
mod meter;
mod node;
mod plans;
mod quarantine;
mod share;
mod shared;
mod submission;
mod tuning;

pub use baton_plan::Replanning;
pub use clients::{Terms, Vitals};
pub use dry_run::DRY_RUN_TASK;
pub use ipc::decode as decode_table;
pub use node::{Config, Worker};
pub use quarantine::report_crash;
pub use submission::check;
pub use tuning::Tuning;
