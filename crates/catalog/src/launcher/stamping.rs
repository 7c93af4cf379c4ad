//! Decides after each election whether the cluster is still the same incarnation (see `etcd/incarnation.rs`).
//!
//! It is, if a majority of the members have been running since they last saw it, and none has started from its disk.
//! A member that rejoins a quorum does not count as such a start, as it throws its disk away.

use futures::{StreamExt, future::ready, stream::FuturesUnordered};

use super::Launcher;
use crate::etcd::{endpoint::Failure, stamp::Stamp};

impl Launcher {
    /// Succeeds only if this member votes, has caught up, and is in touch with a quorum. The stamp is then current,
    /// unless etcd is too full to take it.
    pub(super) async fn probe_and_stamp(&mut self) -> Result<(), Failure> {
        let own = self.peers.endpoint(self.peers.me);
        loop {
            let seen = own.observe().await?;
            // A start from disk may be in any incarnation that began before this term.
            let may_go_on = |stamp: &Stamp| !self.has_started_from_disk || stamp.first_term == seen.term;
            if let Some(stamp) = seen.current().filter(may_go_on) {
                self.has_started_from_disk = false;
                self.update(|report| (report.incarnation, report.unwritten_stamp) = (Some(stamp.incarnation), None));
                return Ok(());
            }
            // What was true at the election stays so, as a written stamp would.
            let renewed = seen.stamp.map(|stamp| Stamp { term: seen.term, ..stamp });
            let is_vouched_for = renewed.is_some() && self.report.lock().unwritten_stamp == renewed;
            let next = match seen.stamp.filter(may_go_on) {
                Some(stamp) if is_vouched_for || self.has_run_throughout(stamp.incarnation).await => {
                    Stamp { term: seen.term, ..stamp }
                }
                _ => {
                    Stamp { incarnation: rand::random(), first_term: seen.term, term: seen.term, cluster: seen.cluster }
                }
            };
            match own.stamp(&seen, next).await {
                Err(failure) if failure.is_full() => {
                    if self.has_started_from_disk && seen.stamp.is_some() {
                        own.remove_stamp().await?;
                    }
                    // Members that rejoin meanwhile must not learn an incarnation that is over. While its stamp is there,
                    // it may only be that too few reports have come in time.
                    let stored = seen.stamp.filter(may_go_on).map(|stamp| stamp.incarnation);
                    self.update(|report| {
                        report.incarnation = report.incarnation.filter(|&it| Some(it) == stored);
                        report.unwritten_stamp = renewed.filter(|&renewed| renewed == next);
                    });
                    return Ok(());
                }
                outcome => outcome?,
            }
        }
    }

    async fn has_run_throughout(&self, incarnation: u64) -> bool {
        let (peers, own) = (&self.peers, *self.report.lock());
        let ask = async |member| if member == peers.me { Some(own) } else { peers.report(member).await };
        let reports: FuturesUnordered<_> = (0..peers.len()).map(ask).collect();
        let survivors = reports.filter(|report| ready(report.is_some_and(|it| it.incarnation == Some(incarnation))));
        let majority = peers.len() / 2 + 1;
        survivors.take(majority).count().await == majority
    }
}
