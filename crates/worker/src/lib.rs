//! One node: its share of each run, Loop End, saving and recovery.
//!
//! All workers are alike, and any of them answers any client (`clients`). A run first waits for its turn (`admission`).
//! For each epoch of it one worker is the **coordinator**: it picks the **worker group**, holds Loop End and saves
//! versions (`coordinator`). Every worker of the worker group, the coordinator too, runs its **share** of the stages
//! (`executor`), within the worker's `memory`, and counts what it does (`meter`). In the background each worker looks
//! for runs that have lost their coordinator and files that have lost a copy (`cluster`). What workers say to each
//! other (`message`) comes in by the `dispatch`.

mod admission;
mod clients;
mod cluster;
mod coordinator;
mod dispatch;
mod dry_run;
mod executor;
mod inputs;
mod ipc;
mod memory;
mod message;
mod meter;
mod node;
mod plans;
mod quarantine;
mod shared;
mod submission;
mod tuning;

pub use baton_optimizer::Replanning;
pub use clients::{Terms, Vitals};
pub use dry_run::DRY_RUN_TASK;
pub use ipc::decode as decode_table;
pub use node::{Config, Worker};
pub use quarantine::report_crash;
pub use submission::check;
pub use tuning::Tuning;
