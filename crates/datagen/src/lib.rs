//! Makes the claims tables from a seed.
//!
//! Every value is a function of the [`Spec`] and the row's id, and is the same on every processor. So any machine can
//! make any rows of any column with [`Table::rows`], and gets what [`write`] puts in the files.

mod claims;
mod draw;
mod files;
mod loops;
mod streams;
mod tables;

pub use files::{Summary, WriteError, write, write_slice};
pub use streams::StreamBatch;
pub use tables::Table;

/// How many days the claims are spread over. The first is day 1.
pub const DAYS: u64 = 60;
/// How many offices take claims. Office 0 takes 20 times as many as each other.
pub const OFFICES: u64 = 64;

/// Which data to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spec {
    /// How many claims there are. The other tables grow with it.
    pub claims: u64,
    /// Another seed gives other values.
    pub seed: u64,
    /// Whether to write the claims again as streams: `days/D/` and `offices/K/D/`.
    pub streams: bool,
}
