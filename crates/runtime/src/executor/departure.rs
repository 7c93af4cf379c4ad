//! A worker that stops or drains gives notice, and stays until its epochs have been replaced by others without it. This
//! says how long it waits for that.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_protocol::record::RunRecord;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Executor;
use crate::message::{Body, Start};

/// For an epoch that is not working towards a version.
const LEAST_STAY: Duration = Duration::from_secs(8);
/// How long a worker that stops or drains stays in an epoch. Kubernetes waits for 30 seconds.
pub const USUAL_STAY: Duration = Duration::from_secs(25);
/// A run that is dear to prepare gets so many times that time on top, up to a bound. systemd waits for 90 seconds.
const PREPARATIONS_TO_STAY: u32 = 2;
/// One that spans the fleet meets every restart, and among other runs it may take so many times its time alone.
const FLEET_WIDE_FACTOR: u32 = 6;
const MOST_EXTRA_STAY: Duration = Duration::from_secs(55);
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

impl Start {
    /// For how much longer than [`USUAL_STAY`] a leaver waits, if it has not been relieved. No shard can be handed over before
    /// it is prepared, and a leaver that takes one away sets the run preparing again, until the next one leaves.
    pub fn extra_stay(&self) -> Duration {
        let preparations = PREPARATIONS_TO_STAY * if self.is_fleet_wide { FLEET_WIDE_FACTOR } else { 1 };
        self.expected_preparation().saturating_mul(preparations).min(MOST_EXTRA_STAY)
    }

    /// How long the work before the loop would take these workers, if they had kept nothing and had no other runs.
    pub fn expected_preparation(&self) -> Duration {
        self.demand.work.preparing / self.worker_group.iter().map(|member| member.threads as u32).sum::<u32>().max(1)
    }
}

impl Executor {
    /// Tells the coordinator if this worker stops or drains.
    pub fn give_notice(self: &Arc<Self>) {
        if !self.fleet.takes_work() {
            self.send(self.start.coordinator, Body::Notice);
        }
    }

    /// Whether this worker's drain ends the epoch.
    pub fn must_leave(self: &Arc<Self>) -> bool {
        if self.fleet.is_draining() && !self.departure.has_begun.swap(true, Relaxed) {
            let this = self.clone();
            self.spawn(async move {
                this.stay(Instant::now()).await;
                this.departure.has_stayed.store(true, Relaxed);
            });
        }
        self.departure.has_stayed.load(Relaxed)
    }

    /// Returns once the epoch is over, or has been given enough time since the worker `began` to leave. Gives whether it is over.
    pub async fn stay(&self, began: Instant) -> bool {
        let stay = async {
            // On a busy fleet, a long run often seems paused for a moment, or the catalog to be silent.
            sleep_until(began + LEAST_STAY + self.start.extra_stay()).await;
            while let Ok(Ok(entry)) = timeout(CATALOG_TIMEOUT, self.executors.registry.get(&self.start.run.id)).await
                && entry.record.is_some_and(|record| began.elapsed() < self.stay_for(&record))
            {
                sleep(LOOK_GAP).await;
            }
        };
        self.over.run_until_cancelled(stay).await.is_none()
    }

    fn stay_for(&self, record: &RunRecord) -> Duration {
        let has_batches = self.plan.graph.inputs.iter().any(|input| input.is_stream_of_files());
        if !record.is_coordinated_under(self.start.fence) || !record.is_iterating(has_batches, self.host.now_ms()) {
            return LEAST_STAY;
        }
        match record.fruitless_epochs() {
            epochs @ 2.. if epochs.is_power_of_two() => LONG_STAY,
            _ => USUAL_STAY + self.start.extra_stay(),
        }
    }
}
