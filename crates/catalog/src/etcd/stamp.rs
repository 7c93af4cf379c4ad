//! The number of etcd's [incarnation](super::incarnation), and when it counts.

use etcd_client::{KeyValue, ResponseHeader};
use serde::{Deserialize, Serialize};

use super::record::{STAMP, unseal};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub incarnation: u64,
    /// The Raft term in which the incarnation began.
    pub first_term: u64,
    /// The Raft term in which this stamp counts.
    pub term: u64,
    /// etcd's id of the cluster in which this stamp counts.
    pub cluster: u64,
}

/// What an answer shows of the stamp.
#[derive(Clone, Copy)]
pub(crate) struct ObservedStamp {
    pub stamp: Option<Stamp>,
    /// The Raft term in which the answer was given.
    pub term: u64,
    pub cluster: u64,
    /// etcd's number for the stamp's last write.
    pub revision: i64,
}

impl ObservedStamp {
    pub fn of(header: &ResponseHeader, pair: Option<&KeyValue>) -> Self {
        let stamp = || postcard::from_bytes(&unseal(STAMP.as_bytes(), pair?.value())?.1).ok();
        let (term, cluster) = (header.raft_term(), header.cluster_id());
        let stamp = stamp().filter(|stamp: &Stamp| stamp.cluster == cluster);
        Self { stamp, term, cluster, revision: pair.map_or(0, KeyValue::mod_revision) }
    }

    /// That of the stamp, even if it has ended at an election since.
    pub fn incarnation(&self) -> Option<u64> {
        self.stamp.map(|stamp| stamp.incarnation)
    }

    /// The stamp, unless there has been an election since it was written.
    pub fn current(&self) -> Option<Stamp> {
        self.stamp.filter(|stamp| stamp.term == self.term)
    }
}
