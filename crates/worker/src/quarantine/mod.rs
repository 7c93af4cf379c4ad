//! The last defence against a run that crashes workers. The policy is in [`baton_protocol::crashes`].
//!
//! A crash is written to the catalog by the dying process if it can, and again by its successor. A coordinator reads the
//! log before each epoch but a run's first, and a worker that delivers to PostgreSQL before each page.

mod isolation;

use std::{sync::Arc, time::Duration};

use baton_catalog::{Catalog, Revision, Unavailable};
use baton_host::crash::attribute_future;
use baton_protocol::{
    crashes::{CRASH_LOG, Crash, CrashLog, RunTag, tag_of},
    record::RunRecord,
};
use tokio::time::sleep;

pub(crate) use self::isolation::{Custody, Isolation};
use crate::{Worker, admission, coordinator, node::Node};

const RETRY: Duration = Duration::from_millis(200);
/// After a crash, a worker looks this often, and so many times, for a culprit that would clear its machine.
const VERDICT_GAP: Duration = Duration::from_secs(2);
const VERDICT_LOOKS: u32 = 60;

/// Adds a crash to the catalog's log.
pub async fn report_crash(catalog: &dyn Catalog, crash: &Crash) -> Result<(), Unavailable> {
    loop {
        let (before, revision) = read_entry(catalog).await?;
        let mut log = before.clone();
        log.add(crash.clone());
        let value = serde_json::to_vec(&log).expect("the log is plain data");
        if log == before || catalog.swap(CRASH_LOG, revision, value.into()).await?.is_some() {
            return Ok(());
        }
    }
}

pub(crate) async fn crash_log(node: &Node) -> Result<CrashLog, Unavailable> {
    Ok(read_entry(&*node.catalog).await?.0)
}

async fn read_entry(catalog: &dyn Catalog) -> Result<(CrashLog, Option<Revision>), Unavailable> {
    let Some(entry) = catalog.get(CRASH_LOG).await? else { return Ok(Default::default()) };
    Ok((serde_json::from_slice(&entry.value).unwrap_or_default(), Some(entry.revision)))
}

/// See [`Request::IsAtWork`](crate::message::Request::IsAtWork).
pub(crate) fn is_at_work(node: &Node, run: RunTag) -> bool {
    let unreported = node.config.last_crash.as_ref().filter(|_| !node.has_reported_crash.peek(|it| *it));
    unreported.is_some_and(|crash| crash.runs.contains(&run))
        || node.host.runtime.is_at_work(run)
        || node.executors.lock().values().any(|executor| executor.start.custody.tag == run)
}

/// Sees to the crash of this worker's last process, if it left a note.
pub(crate) async fn follow_up(node: Arc<Node>) {
    let Some(crash) = &node.config.last_crash else { return };
    while report_and_review(&node, crash).await.is_err() {
        sleep(RETRY).await;
    }
    // This restart has counted as a failure of the machine.
    node.is_registered.until(|is_registered| *is_registered).await;
    for _ in 0..VERDICT_LOOKS {
        sleep(VERDICT_GAP).await;
        if crash_log(&node).await.is_ok_and(|log| crash.runs.iter().any(|&run| log.is_culprit(run))) {
            return node.fleet.forgive_own_failure();
        }
    }
}

/// A process that was killed could not report in time, so its runs may be in new epochs that know nothing of it.
async fn report_and_review(node: &Arc<Node>, crash: &Crash) -> Result<(), Unavailable> {
    report_crash(&*node.catalog, crash).await?;
    node.has_reported_crash.update(|has_reported| *has_reported = true);
    for record in node.registry.list().await?.iter().filter(|record| crash.runs.contains(&record.tag())) {
        review(node, &record.run.id, &crash_log(node).await?).await?;
    }
    Ok(())
}

/// Has the run with this id act on the log, and gives its record.
async fn review(node: &Arc<Node>, id: &str, log: &CrashLog) -> Result<Option<RunRecord>, Unavailable> {
    loop {
        let entry = node.registry.get(id).await?;
        let Some(before) = entry.live() else { return Ok(None) };
        let mut record = before.clone();
        if !record.review_crashes(log) {
            return Ok(Some(record));
        } else if node.registry.swap(&entry, record.clone()).await?.is_some() {
            match record.wants_coordinator() {
                true => coordinator::consider(node, id),
                false => admission::withdraw(node, before).await,
            }
            return Ok(Some(record));
        }
    }
}

impl Worker {
    /// Does `work` for a run outside its epochs, so that a crash in it counts against the run. If the run is quarantined
    /// or the catalog does not answer, gives the reason instead.
    pub async fn on_behalf_of<T>(&self, id: &str, uid: &str, work: impl Future<Output = T>) -> Result<T, String> {
        let (node, tag) = (&self.0, tag_of(uid));
        node.has_reported_crash.until(|has_reported| *has_reported).await;
        let log = crash_log(node).await.map_err(|error| error.to_string())?;
        let record = review(node, id, &log).await.map_err(|error| error.to_string())?;
        if let Some(reason) = record.as_ref().and_then(RunRecord::quarantine) {
            return Err(reason.into());
        }
        let _permit = node.isolation.admit(&*node.host.runtime, &Custody::outside_epochs(tag, &log)).await;
        Ok(attribute_future(tag, work).await)
    }
}
