//! A worker that stops or drains first lets its epochs save a version. In a rolling restart a wide run would otherwise
//! begin the same iteration again for each machine.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_protocol::record::RunRecord;
use tokio::time::{Instant, sleep_until, timeout};

use super::Executor;
use crate::fan_out;

/// Kubernetes waits for 30 seconds.
const USUAL_STAY: Duration = Duration::from_secs(25);
/// For a run whose iteration needs more. It may need any time, so only its 2nd, 4th, 8th... epoch in vain gets this.
const LONG_STAY: Duration = Duration::from_secs(300);
const LOOK_GAP: Duration = Duration::from_millis(500);
/// Without the catalog nothing can be saved.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Departure {
    has_begun: AtomicBool,
    has_stayed: AtomicBool,
}

impl Executor {
    /// Whether this worker's drain ends the epoch.
    pub fn must_leave(self: &Arc<Self>) -> bool {
        if self.fleet.is_draining() && !self.departure.has_begun.swap(true, Relaxed) {
            let this = self.clone();
            self.spawn(async move {
                this.stay_for_a_version().await;
                this.departure.has_stayed.store(true, Relaxed);
            });
        }
        self.departure.has_stayed.load(Relaxed)
            && fan_out::is_past_grace(&self.fleet, &self.start.demand, self.start.worker_group.len(), self.joined_at)
    }

    /// Returns once the epoch has saved a version, or is not working towards one, or has been given enough time.
    pub async fn stay_for_a_version(&self) {
        let (began, run) = (Instant::now(), &self.start.run.id);
        while !self.over.is_cancelled()
            && let Ok(Ok(entry)) = timeout(CATALOG_TIMEOUT, self.executors.registry.get(run)).await
            && let Some(stay) = entry.record.and_then(|record| self.stay_for(&record))
            && began.elapsed() < stay
        {
            sleep_until((Instant::now() + LOOK_GAP).min(began + stay)).await;
        }
    }

    fn stay_for(&self, record: &RunRecord) -> Option<Duration> {
        let has_batches = self.plan.graph.inputs.iter().any(|input| input.is_stream_of_files());
        if !record.is_coordinated_under(self.start.fence) || !record.is_iterating(has_batches, self.host.now_ms()) {
            return None;
        }
        match record.fruitless_epochs() {
            0 => None,
            epochs @ 2.. if epochs.is_power_of_two() => Some(LONG_STAY),
            _ => Some(USUAL_STAY),
        }
    }
}
