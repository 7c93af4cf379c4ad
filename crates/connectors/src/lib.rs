//! Reads a run's inputs: Parquet and CSV files in a folder or in S3, streams of them, and made-up claims.
//!
//! An input is first *pinned* ([`pin`], [`pin_batch`]), which fixes its files. They are cut into splits ([`split`]),
//! and any worker can [`read`] any split. A file that is no longer as it was pinned gives an error, never other rows.
//!
//! Everything here blocks, so it belongs on a compute thread.

mod columns;
mod confine;
mod csv;
mod error;
mod file;
mod folder;
mod names;
mod parallel;
mod parquet;
mod reader;
mod root;
mod s3;
mod snapshot;
mod split;
mod storage;
mod synthetic;

pub use confine::AllowedRoots;
pub use error::InputError;
pub use file::File;
pub use reader::{Reader, read};
pub use root::{answers, poll_gap, resolve_root};
pub use snapshot::{Snapshot, pin, pin_batch};
pub use split::{Split, split};

/// The most rows in a batch.
const BATCH_ROWS: usize = 16_384;
