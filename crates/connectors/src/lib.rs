//! Reads a run's inputs: Parquet and CSV files in a folder or in S3, streams of them, and synthetic claims.
//!
//! An input is first *pinned*, which fixes its files and their contents. That has three steps, so that a fleet can share
//! the second: [`list`], [`digest`] and [`survey`]. [`pin`] does all three. The pinned files are cut into splits
//! ([`split`]), and any worker can [`read`] any split. It gets the pinned bytes or an error, never other rows.
//!
//! Everything here blocks, so it belongs on a compute thread.
//!
//! # How to add a source
//!
//! There are three traits. Each kind is one folder beside its trait, with a `mod` line and an entry in a list.
//!
//! | to add | implement | list it in | examples |
//! | --- | --- | --- | --- |
//! | a kind of file | `format::Format` | `format::FORMATS` | `format/csv/`, `format/parquet/` |
//! | a place that keeps files | `store::Store` | `source::SOURCES` | `store/folder/`, `store/s3/` |
//! | rows that are not in files | `source::Source` | `source::SOURCES` | `source/synthetic/` |
//!
//! Most new sources are formats. For one, such as newline-delimited JSON:
//!
//! 1. Make `format/json/mod.rs`, and implement `Format`. Its `layout` is `Layout::Records` with no cuts, so a file is
//!    one piece unless `survey` notes the offsets at which records begin.
//! 2. In `survey`, give `survey_each` a function that finds one file's columns and counts its rows.
//! 3. In `decode`, give a `Decoder` for the piece. `format/columns.rs` matches a file's columns to the input's, and
//!    makes the batches. Read with `OpenFile::read`, and pass its errors on unchanged: they say whether to try again.
//! 4. Add it to `FORMATS`, and add a file of tests to `tests/inputs/`.
//!
//! The format then works in every store and in streams. Its files are pinned by content, a folder that also holds other
//! data is refused, and it runs in a sandbox, all without code of its own. Tests of this crate have no sandbox, so try
//! it on a cluster too. `journal/sources-and-sinks.md` names a commit that adds JSON in this way.
//!
//! Which of a folder's files count is decided in one place, `source/files/`. Partition folders, and tables with a log
//! such as Delta, are refused there today, and that is where reading them belongs.

mod confine;
mod error;
mod file;
mod format;
mod parallel;
mod probe;
mod reader;
mod root;
mod snapshot;
mod source;
mod split;
mod store;

pub use confine::AllowedRoots;
pub use error::InputError;
pub use file::{File, identity};
pub use format::DECODE_TASK;
pub use probe::Probe;
pub use reader::{Reader, read};
pub use root::{answers, is_folder, poll_gap, resolve_root};
pub use snapshot::{Snapshot, digest, list, list_batch, pin, survey};
pub use split::{Split, split};
pub use store::folder::{DigestCache, block_bytes, watch_mounts};

/// The most rows in a batch.
const BATCH_ROWS: usize = 16_384;
