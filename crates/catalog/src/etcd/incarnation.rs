//! How etcd tells which of its incarnations has answered (see [`crate::Era`]).
//!
//! Whatever is stored in etcd goes back in time with it, so a stored number cannot tell by itself. But a cluster that
//! starts from its disks holds an election, and so has a later Raft term than anything on those disks. The number is
//! therefore stored in a **stamp**, together with a Raft term, and counts only in that term. After each election the
//! launchers write a new stamp: with the same number if the cluster has been running throughout, and else with another.
//!
//! `etcdctl snapshot restore` counts terms from 1 again, so the term of a restored stamp can come round a second time.
//! But it mostly gives the cluster a new id, and a stamp counts only in the cluster in which it was written. As the id can
//! be the same, a launcher also lets a restored log skip a random number of terms.
//!
//! A full etcd takes no stamp. A launcher that would have renewed it says so in its report, and a client asks it after each
//! read. One that would have begun another incarnation because it has started from its disk removes the stamp, which takes no
//! room.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    gateway::{Failure, Gateway, decode, encode, items, number},
    patience::Patience,
    record::{STAMP, seal, unseal},
};
use crate::launcher::unwritten_stamp;

/// How often a client looks whether the launchers have written the new stamp. It slows down from the first to the
/// second, as the launchers' write has to get past the reads of the whole fleet.
const FIRST_POLL: Duration = Duration::from_millis(20);
const SLOWEST_POLL: Duration = Duration::from_secs(2);
/// A client that has slowed down to this asks whether there is room for the stamp.
const SUSPICIOUS_POLL: Duration = Duration::from_millis(100);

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
pub(crate) struct ObservedStamp {
    pub stamp: Option<Stamp>,
    /// The Raft term in which the answer was given.
    pub term: u64,
    pub cluster: u64,
    revision: u64,
}

impl ObservedStamp {
    /// `answer` is that of a transaction whose last operation is [`read_stamp`].
    pub fn of(answer: &Value) -> Self {
        let pair = items(&answer["responses"]).last().map_or(&Value::Null, |last| &last["response_range"]["kvs"][0]);
        let stamp = || postcard::from_bytes(&unseal(STAMP.as_bytes(), &decode(&pair["value"])?)?.1).ok();
        let [term, cluster] = ["raft_term", "cluster_id"].map(|field| number(&answer["header"][field]));
        let stamp = stamp().filter(|stamp: &Stamp| stamp.cluster == cluster);
        Self { stamp, term, cluster, revision: number(&pair["mod_revision"]) }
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

/// The operation that ends every transaction.
pub(super) fn read_stamp() -> Value {
    json!({ "request_range": { "key": encode(STAMP) } })
}

impl Gateway {
    /// A linearizable read of the stamp.
    pub async fn observe(&self) -> Result<ObservedStamp, Failure> {
        Ok(ObservedStamp::of(&self.call("kv/txn", &json!({ "success": [read_stamp()] })).await?))
    }

    /// Replaces the stamp that was seen, unless another launcher has done so.
    pub async fn stamp(&self, seen: &ObservedStamp, stamp: Stamp) -> Result<(), Failure> {
        let value = seal(STAMP, 0, &postcard::to_stdvec(&stamp).expect("a stamp is plain data"));
        let transaction = json!({
            "compare": [{ "key": encode(STAMP), "target": "MOD", "mod_revision": seen.revision }],
            "success": [{ "request_put": { "key": encode(STAMP), "value": encode(value) } }],
        });
        self.call("kv/txn", &transaction).await.map(drop)
    }

    /// Makes the launchers begin a new incarnation.
    pub async fn remove_stamp(&self) -> Result<(), Failure> {
        self.call("kv/deleterange", &json!({ "key": encode(STAMP) })).await.map(drop)
    }

    /// Repeats a transaction that only reads, until its answer comes with a current stamp. Gives the incarnation too.
    /// Gives nothing if etcd is full, and the member's launcher does not vouch for the stamp.
    pub(super) async fn read_stamped(
        &self,
        transaction: &Value,
        patience: &Patience,
    ) -> Result<Option<(Value, u64)>, Failure> {
        let mut pause = FIRST_POLL;
        loop {
            let answer = self.call_with(patience, "kv/txn", transaction).await?;
            let seen = ObservedStamp::of(&answer);
            if let Some(stamp) = seen.current() {
                self.was_full.store(false, Relaxed);
                return Ok(Some((answer, stamp.incarnation)));
            }
            if (pause > SUSPICIOUS_POLL || self.was_full.load(Relaxed)) && self.is_full().await? {
                // After the read, and each time: the same term can come round in a cluster that starts from old disks.
                if let Some(renewed) = seen.stamp.map(|stamp| Stamp { term: seen.term, ..stamp })
                    && unwritten_stamp(self).await == Some(renewed)
                {
                    self.was_full.store(true, Relaxed);
                    return Ok(Some((answer, renewed.incarnation)));
                } else if pause > SUSPICIOUS_POLL {
                    return Ok(None);
                }
            }
            sleep(pause).await;
            pause = SLOWEST_POLL.min(pause * 5 / 4);
        }
    }

    async fn is_full(&self) -> Result<bool, Failure> {
        Ok(self.call("maintenance/status", &json!({})).await?["errors"].to_string().contains("NOSPACE"))
    }
}
