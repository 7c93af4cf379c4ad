//! The relational operators that a stage is made of.
//!
//! A [`Program`] is a plan, compiled. It starts a [`Lane`] for each stage and version: a tree of operators that takes
//! batches and gives [`Output`]s. A lane has one version for life, so no operator can mix two. Its joins look rows up
//! in [`Part`]s, which keep their indexes for as long as they live.
//!
//! Where keys are the same in every version, operators keep what they have made of them in a [`KeyCache`]
//! (`aggregate/numbered`, `join/fixed.rs`, `send/fixed.rs`). Where few rows find other matches than in the version before, only
//! those are run (`incremental`).
//!
//! No result depends on the order of the rows, on how they are cut into batches, or on how a column is stored. This
//! crate knows nothing of threads, sockets or disks.

mod aggregate;
pub mod bundle;
pub mod carried;
mod cluster;
mod coalesce;
mod fixed;
mod fused;
mod incremental;
mod join;
mod key_cache;
mod keys;
mod lane;
mod layers;
mod long_batches;
mod order;
mod outbox;
mod part;
mod partial_top_k;
mod program;
mod punctuation;
mod relay_top_k;
mod rowwise;
mod send;
mod sink_order;
mod skipping;
mod spill;
mod text_codes;
mod top;
mod unnest;
mod waiting;
mod window;

pub use incremental::differing_values;
pub use join::fetch::{Answer, Directory, Holder, MatchCache, Question, Summary};
pub use key_cache::{KeyCache, Reservation};
pub use lane::{Lane, OperatorStats, Output, Supervisor};
pub use outbox::Outbox;
pub use part::Part;
pub use program::Program;
pub use relay_top_k::RelayTopK;
pub use send::Destinations;
pub use sink_order::SinkOrder;
pub use skipping::{Decision, Pass, PassLane, Remainder, SharedBoxes, Skipper};
pub use spill::{Block, Spill};
pub use text_codes::TextCodes;

type Result<T, E = baton_plan::EvalError> = std::result::Result<T, E>;
