//! Reads a run's inputs: Parquet and CSV files in a folder or in S3, streams of them, and made-up claims.
//!
//! An input is first *pinned*, which fixes its files and their contents. That has three steps, so that a fleet can share
//! the second: [`list`], [`digest`] and [`survey`]. [`pin`] does all three. The pinned files are cut into splits
//! ([`split`]), and any worker can [`read`] any split. It gets the pinned bytes or an error, never other rows.
//!
//! Everything here blocks, so it belongs on a compute thread.

mod columns;
mod confine;
mod csv;
mod digest_cache;
mod digests;
mod error;
mod file;
mod folder;
mod local_file;
mod mount;
mod names;
mod parallel;
mod parquet;
mod probe;
mod reader;
mod root;
mod s3;
mod snapshot;
mod split;
mod storage;
mod synthetic;

pub use confine::AllowedRoots;
pub use digest_cache::DigestCache;
pub use digests::{block_bytes, digest};
pub use error::InputError;
pub use file::{File, identity};
pub use mount::watch_mounts;
pub use parquet::PARQUET_TASK;
pub use probe::Probe;
pub use reader::{Reader, read};
pub use root::{answers, is_folder, poll_gap, resolve_root};
pub use snapshot::{Snapshot, list, list_batch, pin, survey};
pub use split::{Split, split};

/// The most rows in a batch.
const BATCH_ROWS: usize = 16_384;
