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

use etcd_client::{Compare, CompareOp, TxnOp};
use serde::Deserialize;
use tokio::time::sleep;

use super::{
    endpoint::{Endpoint, Failure, Reply},
    record::{STAMP, seal},
    stamp::{ObservedStamp, Stamp},
};

/// How often a client looks whether the launchers have written the new stamp. It slows down from the first to the
/// second, as the launchers' write has to get past the reads of the whole fleet.
const FIRST_POLL: Duration = Duration::from_millis(20);
const SLOWEST_POLL: Duration = Duration::from_secs(2);
/// A client that has slowed down to this asks whether there is room for the stamp.
const SUSPICIOUS_POLL: Duration = Duration::from_millis(100);

impl Endpoint {
    /// A linearizable read of the stamp.
    pub async fn observe(&self) -> Result<ObservedStamp, Failure> {
        Ok(self.read(&[]).await?.stamp)
    }

    /// Replaces the stamp that was seen, unless another launcher has done so.
    pub async fn stamp(&self, seen: &ObservedStamp, stamp: Stamp) -> Result<(), Failure> {
        let value = seal(STAMP, 0, &postcard::to_stdvec(&stamp).expect("a stamp is plain data"));
        let is_unchanged = Compare::mod_revision(STAMP, CompareOp::Equal, seen.revision);
        self.transact(&[is_unchanged], &[TxnOp::put(STAMP, value, None)], &[]).await.map(drop)
    }

    /// Makes the launchers begin a new incarnation.
    pub async fn remove_stamp(&self) -> Result<(), Failure> {
        self.call(|mut etcd| async move { etcd.delete(STAMP, None).await }).await.map(drop)
    }

    /// Repeats a read until its answer comes with a current stamp. Gives the incarnation too. Gives nothing if etcd is full, and
    /// the member's launcher does not vouch for the stamp.
    pub(super) async fn read_stamped(&self, operations: &[TxnOp]) -> Result<Option<(Reply, u64)>, Failure> {
        let mut pause = FIRST_POLL;
        loop {
            let reply = self.read(operations).await?;
            if let Some(stamp) = reply.stamp.current() {
                self.was_full.store(false, Relaxed);
                return Ok(Some((reply, stamp.incarnation)));
            }
            if (pause > SUSPICIOUS_POLL || self.was_full.load(Relaxed)) && self.is_full().await? {
                // After the read, and each time: the same term can come round in a cluster that starts from old disks.
                if let Some(renewed) = reply.stamp.stamp.map(|stamp| Stamp { term: reply.stamp.term, ..stamp })
                    && self.unwritten_stamp().await == Some(renewed)
                {
                    self.was_full.store(true, Relaxed);
                    return Ok(Some((reply, renewed.incarnation)));
                } else if pause > SUSPICIOUS_POLL {
                    return Ok(None);
                }
            }
            sleep(pause).await;
            pause = SLOWEST_POLL.min(pause * 3 / 2);
        }
    }

    async fn is_full(&self) -> Result<bool, Failure> {
        Ok(self.status().await?.errors().iter().any(|error| error.contains("NOSPACE")))
    }

    /// The stamp with which the member's launcher would go on, if etcd were not too full to take it.
    async fn unwritten_stamp(&self) -> Option<Stamp> {
        #[derive(Deserialize)]
        struct Report {
            unwritten_stamp: Option<Stamp>,
        }
        self.http.report::<Report>(&self.address).await?.1.unwritten_stamp
    }
}
