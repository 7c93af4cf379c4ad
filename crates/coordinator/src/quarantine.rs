//! The last defence against a run that crashes workers. The policy is in [`baton_protocol::crashes`].
//!
//! A crash is written to the catalog by the dying process if it can, and again by its successor. A coordinator reads
//! the log before each epoch but a run's first, and a worker that delivers to a database before each page.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_host::{Shared, crash::attribute_future};
use baton_protocol::{
    crashes::{Crash, CrashLog, RunTag, tag_of},
    record::RunRecord,
};
use baton_runtime::CrashScope;
use tokio::time::{Instant, sleep};

use crate::{CoordinatorService, consider, probation::RESTART_TIME};

const RETRY: Duration = Duration::from_millis(200);
/// After a crash, a worker looks this often, and so many times, for a culprit that would clear its machine.
const VERDICT_GAP: Duration = Duration::from_secs(2);
const VERDICT_LOOKS: u32 = 60;

/// The crash of this worker's last process, if it left a note, for as long as the catalog does not have it.
pub struct UnreportedCrash(Shared<Option<Crash>>);

impl UnreportedCrash {
    /// As the process finds it when it starts.
    pub fn new(crash: Option<Crash>) -> Self {
        Self(Shared::new(crash))
    }
}

/// See [`Request::IsAtWork`](crate::Request::IsAtWork).
pub(crate) fn is_at_work(service: &CoordinatorService, run: RunTag) -> bool {
    service.unreported_crash.0.peek(|crash| crash.as_ref().is_some_and(|crash| crash.runs.contains(&run)))
        || service.executors.is_at_work(run)
}

/// Sees to the crash of this worker's last process, if it left a note.
pub(crate) async fn follow_up(service: Arc<CoordinatorService>) {
    let Some(crash) = &service.unreported_crash.0.peek(Clone::clone) else { return };
    while report_and_review(&service, crash).await.is_err() {
        sleep(RETRY).await;
    }
    // This restart has counted as a failure of the machine.
    service.fleet.until_listed().await;
    for _ in 0..VERDICT_LOOKS {
        sleep(VERDICT_GAP).await;
        if service.registry.crash_log().await.is_ok_and(|log| crash.runs.iter().any(|&run| log.is_culprit(run))) {
            return service.fleet.forgive_own_failure();
        }
    }
}

/// A process that was killed could not report in time, so its runs may be in new epochs that know nothing of it.
async fn report_and_review(service: &Arc<CoordinatorService>, crash: &Crash) -> Result<(), Unavailable> {
    service.registry.report_crash(crash).await?;
    service.unreported_crash.0.update(Option::take);
    for record in service.registry.active().await?.iter().filter(|record| crash.runs.contains(&record.tag())) {
        review(service, &record.run.id, &service.registry.crash_log().await?).await?;
    }
    Ok(())
}

/// Has the run with this id act on the log, and gives its record.
async fn review(service: &Arc<CoordinatorService>, id: &str, log: &CrashLog) -> Result<Option<RunRecord>, Unavailable> {
    loop {
        let entry = service.registry.get(id).await?;
        let Some(before) = entry.live() else { return Ok(None) };
        let mut record = before.clone();
        if !record.review_crashes(log) {
            return Ok(Some(record));
        } else if service.registry.swap(&entry, record.clone()).await?.is_some() {
            match record.wants_coordinator() {
                true => consider(service, id),
                false => baton_scheduler::withdraw(&service.fleet, before).await,
            }
            return Ok(Some(record));
        }
    }
}

impl CoordinatorService {
    /// For work outside epochs that this worker has taken over from another. If a crash names the run, the other may have
    /// died of it too. That would be its second trial, so the other gets time to report before a third begins.
    pub async fn await_crash_report(&self, uid: &str, taken_over_at: Instant) {
        let is_clear = async || self.registry.crash_log().await.is_ok_and(|log| log.against(tag_of(uid)).is_none());
        while taken_over_at.elapsed() < RESTART_TIME && !is_clear().await {
            sleep(RETRY).await;
        }
    }

    /// Does `work` for a run outside its epochs, so that a crash in it counts against the run. If the run is
    /// quarantined or the catalog does not answer, gives the reason instead.
    pub async fn on_behalf_of<T>(
        self: &Arc<Self>,
        id: &str,
        uid: &str,
        work: impl Future<Output = T>,
    ) -> Result<T, String> {
        let (service, tag) = (self, tag_of(uid));
        service.unreported_crash.0.until(Option::is_none).await;
        let log = service.registry.crash_log().await.map_err(|error| error.to_string())?;
        let record = review(service, id, &log).await.map_err(|error| error.to_string())?;
        if let Some(reason) = record.as_ref().and_then(RunRecord::quarantine) {
            return Err(reason.into());
        }
        let _permit = service.executors.isolate(&CrashScope::outside_epochs(tag, &log)).await;
        Ok(attribute_future(tag, work).await)
    }
}
