//! What a launcher tells the others of itself.

use serde::{Deserialize, Serialize};

use super::disk::Position;
use crate::etcd::stamp::Stamp;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Report {
    pub stage: Stage,
    /// A usable log goes at least this far.
    pub log: Option<Position>,
    /// Whether that log is of another cluster, so that etcd must not run on it.
    #[serde(default)]
    pub is_foreign: bool,
    /// How etcd last ended by itself, unless it has been part of a quorum since.
    pub exit: Option<Exit>,
    /// The incarnation that etcd was last seen to be part of, if it has been running ever since.
    pub incarnation: Option<u64>,
    /// The stamp with which that incarnation would go on, if etcd were not too full to take it.
    pub unwritten_stamp: Option<Stamp>,
}

impl Report {
    pub fn is_empty(self) -> bool {
        self.stage == Stage::Waiting && self.log.is_none()
    }

    /// Whether etcd has got as far as talking to its peers.
    pub fn has_shown_a_sound_disk(self) -> bool {
        self.log.is_some() && self.exit.map_or(self.stage == Stage::Seeking, |exit| exit == Exit::Removed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Exit {
    /// A peer told it that it is a member no more: its disk is from a former life.
    Removed,
    Crashed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Stage {
    /// etcd is not running.
    Waiting,
    /// Started as a member of a new cluster, which has had no leader yet.
    Founding,
    /// Catching up, without a vote.
    Learning,
    /// Running, but without a quorum.
    Seeking,
    /// Part of a quorum, a moment ago.
    Serving,
}
