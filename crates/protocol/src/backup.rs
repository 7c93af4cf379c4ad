//! What a cluster hands out for a backup, and takes in a restore.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    checkpoint::{FileName, RunKey},
    record::RunRecord,
};

/// A file is uploaded in parts of this size, as no request may be much larger.
pub const PART_BYTES: usize = 1 << 20;

/// What a backup has of the cluster itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFacts {
    /// Its identity.
    pub cluster: String,
    /// For each name, the moment up to which its tokens are revoked.
    pub revoked: BTreeMap<String, u64>,
}

/// One run as of one saved version. A client passes the record on as it is, as it may be of a later release.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunBackup<R = RunRecord> {
    /// Which run.
    pub run: RunKey,
    /// Its record.
    pub record: R,
    /// Every file that the record needs, its submission too.
    pub files: BTreeSet<FileName>,
}

/// Some runs, in the order of their ids.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupPage<R = RunRecord> {
    /// Those whose files could be listed.
    pub runs: Vec<RunBackup<R>>,
    /// The ids of the others, which must be pinned first.
    pub unlisted: Vec<String>,
    /// The next page begins after this id. The last has none.
    pub next_after: Option<String>,
}

/// What the catalog of a restored cluster says of that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    /// The identity of the cluster that was backed up.
    pub original: String,
    /// Whether the operator has allowed deliveries to databases.
    pub may_deliver: bool,
}

impl RunRecord {
    /// The same run in another cluster, where it goes on from its saved version.
    pub fn restored(mut self) -> Self {
        if self.coordinator.is_some() || self.has_reservation {
            self.go_back_to_queue();
        }
        Self {
            restored_at: Some(self.restored_at.unwrap_or(self.saved_version())),
            workers: Vec::new(),
            layout: Default::default(),
            retry_status: Default::default(),
            missing: None,
            replay_error: None,
            ..self
        }
    }
}
