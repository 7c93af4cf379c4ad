//! What a launcher tells the others of itself.

use serde::{Deserialize, Serialize};

use super::disk::{History, Position};
use crate::etcd::stamp::Stamp;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Report {
    pub stage: Stage,
    /// A usable log goes at least this far.
    pub log: Option<Position>,
    /// Whether that log is of another cluster, so that etcd must not run on it.
    #[serde(default)]
    pub is_foreign: bool,
    /// What that log has committed.
    #[serde(default)]
    pub history: History,
    /// Nothing from a launcher of a release that neither tells this nor stands by.
    #[serde(default)]
    pub vote: Option<Vote>,
    /// How etcd last ended by itself, unless it has been part of a quorum since.
    pub exit: Option<Exit>,
    /// The incarnation that etcd was last seen to be part of, if it has been running ever since.
    pub incarnation: Option<u64>,
    /// The stamp with which that incarnation would go on, if etcd were not too full to take it.
    pub unwritten_stamp: Option<Stamp>,
    /// Whether it is starting a cluster of one, beside which no other member may start.
    #[serde(default)]
    pub is_rebuilding: bool,
    /// The [generation](super::generation) to which it is bound. Nothing from a launcher of a release that has none.
    #[serde(default)]
    pub generation: Option<u64>,
}

impl Report {
    pub fn is_empty(self) -> bool {
        self.stage == Stage::Waiting && self.log.is_none()
    }

    pub fn runs_with_a_vote(self) -> bool {
        matches!(self.stage, Stage::Seeking | Stage::Serving)
    }

    pub fn is_of(self, generation: u64) -> bool {
        self.generation.is_none_or(|own| own == generation)
    }

    pub fn serves(self, generation: u64) -> bool {
        self.stage == Stage::Serving && self.is_of(generation)
    }

    /// Whether its etcd, or else its log, is of a cluster that the `current` generation has replaced.
    pub fn is_replaced(self, current: u64) -> bool {
        match self.stage {
            Stage::Waiting => self.log.is_some_and(|log| log.generation() < current),
            Stage::Founding => false,
            Stage::Learning | Stage::Seeking | Stage::Serving => !self.is_of(current),
        }
    }

    /// Whether the cluster may have a voter fewer for it. That is not so for a member that has only lost its disk.
    pub fn has_left(self) -> bool {
        matches!(self.vote, Some(Vote::GivenUp(_))) || self.exit == Some(Exit::Removed)
    }

    /// Whether etcd has got as far as talking to its peers.
    pub fn has_shown_a_sound_disk(self) -> bool {
        self.log.is_some() && self.exit.map_or(self.stage == Stage::Seeking, |exit| exit == Exit::Removed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Vote {
    Kept,
    /// The member has asked to be removed, and has not been part of a quorum since. A log that goes this far has all its writes.
    GivenUp(Position),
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
