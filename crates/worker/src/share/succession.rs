//! How a crew notices that its lead is lost, and who of it takes over.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::Share;
use crate::lead;

/// The lead's beats are counted this often. Counting, and not timing, keeps a worker that was paused from blaming it.
const BEAT_CHECK: Duration = Duration::from_millis(250);
/// After so many counts without a beat, the worker asks whether the run needs another lead.
const SILENT_CHECKS_TO_DOUBT: u32 = 4;
/// After so many it leaves the epoch.
const SILENT_CHECKS_TO_LEAVE: u32 = 20;
/// Each worker that stands ahead in line to replace a lost lead gets this long to do so.
const SUCCESSION_GAP: Duration = Duration::from_millis(100);
/// In a grid, only so many at the head of that line keep a link to the lead for no other purpose than to see it break.
const WATCHING_SUCCESSORS: usize = 4;

impl Share {
    pub fn hear_lead(&self) {
        *self.silent_checks.lock() = 0;
        self.hub.hear_lead();
    }

    /// Whether the lead has been silent for a while. The epoch may then be over without this worker's knowing.
    pub fn doubts_lead(&self) -> bool {
        *self.silent_checks.lock() >= SILENT_CHECKS_TO_DOUBT
    }

    pub(super) async fn watch_lead(self: Arc<Self>) {
        // The link breaks at once if the lead's process dies.
        if !self.has_grid() || self.ahead_in_line() < WATCHING_SUCCESSORS {
            self.link(self.start.lead);
        }
        loop {
            sleep(BEAT_CHECK.mul_f64(self.node.fleet.leniency.factor())).await;
            let mut silent_checks = self.silent_checks.lock();
            *silent_checks += 1;
            match *silent_checks {
                SILENT_CHECKS_TO_DOUBT => self.seek_new_lead(),
                SILENT_CHECKS_TO_LEAVE => return self.leave(),
                _ => {}
            }
        }
    }

    /// How many workers are to replace a lost lead rather than this one.
    fn ahead_in_line(&self) -> usize {
        let workers = self.start.crew.len();
        (self.topology.rank + 2 * workers - self.start.lead - 1) % workers
    }

    pub(super) fn seek_new_lead(&self) {
        let ahead = self.ahead_in_line();
        let (node, id) = (self.node.clone(), self.start.run.id.clone());
        self.node.host.spawn(async move {
            sleep(SUCCESSION_GAP * ahead as u32).await;
            lead::consider(&node, &id);
        });
    }
}
