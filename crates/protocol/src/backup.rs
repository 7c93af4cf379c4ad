//! What a cluster hands out for a backup, and takes in a restore.

use std::collections::{BTreeMap, BTreeSet};

use baton_mirror::Position;

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Version,
    checkpoint::{FileName, RunKey},
    record::RunRecord,
    restrictions::Restrictions,
};

/// A file is uploaded in parts of this size, as no request may be much larger.
pub const PART_BYTES: usize = 1 << 20;

/// What a backup has of the cluster itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFacts {
    /// Its identity.
    pub cluster: String,
    /// For each name, the number of its last revocation.
    pub revoked: BTreeMap<String, u64>,
    /// Those in force, and those that were lifted.
    #[serde(default)]
    pub restrictions: Restrictions,
    /// A worker tells it, and a backup does not keep it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub descent: Option<Descent>,
}

/// What tells a cluster from others that have grown out of copies of the same folders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descent {
    /// A random number for the addresses at which its catalog runs.
    pub site: u64,
    /// The catalog's last confirmed batch.
    pub newest: Position,
    /// The last that it has of each earlier term.
    pub earlier: BTreeSet<Position>,
}

impl Descent {
    /// Whether the catalog has all that it had with this batch.
    pub fn includes(&self, batch: Position) -> bool {
        self.earlier.iter().chain([&self.newest]).any(|last| last.covers(batch))
    }
}

/// One run as of one saved version. A client passes the record on as it is, as it may be of a later release.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunBackup<R = BackedUpRecord> {
    /// Which run.
    pub run: RunKey,
    /// Its record.
    pub record: R,
    /// Every file that the record needs, its submission too.
    pub files: BTreeSet<FileName>,
}

/// A run's record, and where the run has come from.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "serde_json::Value")]
pub struct BackedUpRecord {
    /// The record.
    #[serde(flatten)]
    pub record: RunRecord,
    /// The version that it had saved in each cluster before the one that is backed up, by identity.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub earlier_clusters: BTreeMap<String, Version>,
}

/// `flatten` cannot read every type, such as a map whose keys are numbers.
impl TryFrom<serde_json::Value> for BackedUpRecord {
    type Error = serde_json::Error;

    fn try_from(value: serde_json::Value) -> Result<Self, Self::Error> {
        let earlier_clusters = value.get("earlier_clusters").map(BTreeMap::deserialize).transpose()?;
        Ok(Self { record: RunRecord::deserialize(&value)?, earlier_clusters: earlier_clusters.unwrap_or_default() })
    }
}

/// Some runs, in the order of their ids.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupPage<R = BackedUpRecord> {
    /// Those whose files could be listed.
    pub runs: Vec<RunBackup<R>>,
    /// The ids of the others, which must be pinned first.
    pub unlisted: Vec<String>,
    /// The next page begins after this id. The last has none.
    pub next_after: Option<String>,
}

/// What the catalog of a restored or copied cluster says of that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    /// The identity of the cluster that was backed up.
    pub original: String,
    /// Whether the operator has allowed deliveries to databases.
    pub may_deliver: bool,
    /// The newest of the backups that a restore was begun from.
    #[serde(default)]
    pub backup: Option<BackupName>,
}

/// Names one backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackupName {
    /// Its number in its place.
    pub number: u64,
    /// The digest of its list of runs.
    pub contents: Digest,
}

/// How far a run had come in the original cluster, when this one took it over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handover {
    /// The run's uid.
    pub uid: Digest,
    /// The [`RunRecord::sequence`] there.
    pub sequence: u64,
    /// Its newest saved version.
    pub version: Version,
    /// The same for each cluster that it has come through, by identity. An earlier release's restore has noted none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub versions: BTreeMap<String, Version>,
}

impl RunRecord {
    /// For a cluster that takes over this very record.
    pub fn handover(&self) -> Handover {
        Handover {
            uid: self.facts.submission,
            sequence: self.sequence,
            version: self.saved_version(),
            versions: BTreeMap::new(),
        }
    }

    /// The same run in another cluster, where it goes on from its saved version.
    pub fn restored(mut self) -> Self {
        if self.coordinator.is_some() || self.has_reservation {
            self.go_back_to_queue();
        }
        // Each cluster has its own numbers.
        self.facts.revocation = None;
        Self {
            restored_at: Some(self.restored_at.unwrap_or(self.saved_version())),
            workers: Vec::new(),
            layout: Default::default(),
            retry_status: Default::default(),
            missing: None,
            replayed: None,
            replay_error: None,
            ..self
        }
    }
}
