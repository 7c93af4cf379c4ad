//! Keeps a cluster that has been replaced by a rebuild from ever going on.
//!
//! etcd's own quorum cannot: two of five members are one, if they know of only three voters. So each rebuild begins a **generation**,
//! to which most members bind themselves first, on their disks. Every later majority has one of those, and so learns of it. A log
//! of an earlier generation is good only to rebuild from. The generation is the upper half of Raft's term, so no number of
//! elections lets such a log pass for a newer one.

use std::time::Duration;

use anyhow::ensure;
use tokio::time::{Instant, sleep};

use super::{
    Launcher, POLL,
    decide::{Step, decide},
    disk::Disk,
    report::Report,
};

const BOUND_WITHIN: Duration = Duration::from_secs(10);

/// The generation that counts. That is the latest, unless most members run in another, and so were never bound to it.
pub(super) fn current(reports: &[Option<Report>]) -> u64 {
    let present = || reports.iter().flatten().filter(|it| !it.is_foreign);
    let running_in =
        |generation| present().filter(|it| it.runs_with_a_vote() && it.generation == Some(generation)).count();
    present().filter_map(|it| it.generation).max_by_key(|&it| (running_in(it) > reports.len() / 2, it)).unwrap_or(0)
}

impl Launcher {
    pub(super) async fn bind_to(&self, generation: u64) -> anyhow::Result<()> {
        if self.report.lock().generation != Some(generation) {
            self.on_disk(move |disk| disk.mark_generation(generation)).await?;
            self.update(|report| report.generation = Some(generation));
        }
        Ok(())
    }

    /// Moves the log to a new generation, once the members that are bound to that are enough to rebuild without the rest.
    pub(super) async fn begin_generation(&self, reports: &[Option<Report>]) -> anyhow::Result<()> {
        let known = reports.iter().flatten().flat_map(|it| [it.generation, it.log.map(|log| log.generation())]);
        let latest = known.flatten().max().unwrap_or(0);
        let latest = latest.max(self.on_disk(Disk::generation_of_term).await?);
        // No two members ever choose the same.
        let generation = (latest + 1).next_multiple_of(self.peers.len() as u64) + self.peers.me as u64;
        self.bind_to(generation).await?;
        let began = Instant::now();
        loop {
            let bound = self.reports().await.into_iter().map(|it| it.filter(|it| it.is_of(generation)));
            if decide(&Vec::from_iter(bound), self.peers.me, Duration::MAX) == Step::Rebuild {
                return self.on_disk(move |disk| disk.skip_to_generation(generation)).await;
            }
            ensure!(began.elapsed() < BOUND_WITHIN, "too few members have agreed to the rebuild");
            sleep(POLL).await;
        }
    }
}
