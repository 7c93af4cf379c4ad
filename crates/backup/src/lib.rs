//! Copies a working cluster's runs to a folder or to S3, and from there into a new cluster. It is a client of the HTTP API.
//!
//! ```text
//! PLACE/backups/000002.json ──► a blob for each run, with its record ──► a blob for each of its files
//! PLACE/blobs/3f/3f09...
//! ```
//!
//! A blob is named by its digest, so a later backup copies only what is new or damaged, and a restore notices any damage. A backup's own
//! file, its **root**, is written last and never replaced. So one that is cut short does not count, and of two the higher number is the later.

mod lock;
mod place;
mod prune;
mod restore;
mod root;
mod save;
mod uids;

pub use place::Place;
pub use restore::restore;
pub use save::back_up;

const RUNS_AT_ONCE: usize = 32;
/// Of all runs together.
const FILES_AT_ONCE: usize = 8;

/// What a backup or a restore has done.
#[derive(Debug, Default, serde::Serialize)]
pub struct Outcome {
    /// The backup's number.
    pub backup: u64,
    /// How many runs are whole.
    pub runs: usize,
    /// How much was copied.
    pub copied_bytes: u64,
    /// Why each of the others is not.
    pub failures: std::collections::BTreeMap<String, String>,
    /// The older backups that were removed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub removed_backups: Vec<u64>,
    /// Why each of the older backups that could not be judged has stayed.
    #[serde(skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub doubtful_backups: std::collections::BTreeMap<u64, String>,
    /// The runs that the cluster knows to have been deleted since the backup. They stay so.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub deleted_runs: Vec<String>,
}
