//! Runs real workers on simulated machines, with faults drawn from a seed, and checks the five promises.
//!
//! ```text
//! scenario ──► faults ───────────────────► cluster ──► world: tasks, wires, disks, catalog
//!     └──────► office ──► run ──► clients ───┘           │
//!                          └───────────────► checks ◄────┘
//! ```
//!
//! A seed decides everything: the cluster, the workflows, each fault, every delay and the order of all tasks. So a seed
//! that fails, fails again, and `cargo run --release --example simulate -- SEED --log` shows how.

mod backup;
mod checks;
mod clients;
mod cluster;
mod copies;
mod data;
mod faults;
mod flapping;
mod log;
mod long_after;
mod office;
mod operator;
mod output;
mod run;
mod scenario;
mod stories;
mod sweep;
mod tuning;
mod workflows;
mod world;

pub use checks::Violation;
pub use flapping::{FIRST_FLAPPING_SEED, FIRST_SPILLING_FLAPPING_SEED};
pub use log::log_to_stdout;
pub use scenario::{FIRST_REPLANNING_SEED, FIRST_UNEVEN_SEED, Outcome, simulate};
pub use stories::{TWIN_SEED, first_seed_of};
pub use sweep::{Summary, sweep};
