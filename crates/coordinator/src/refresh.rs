//! `refresh`: from some version on, a run reads an input as it is then.
//!
//! What is made from a fixed input is prepared once in an epoch. So that version is the first of a new epoch, whose `Open`
//! before the loop names the new files. Every operator thus meets them in the same version, and all other prepared tables
//! are used again. The refresh is in the run's record before that epoch begins. See journal/refresh.md.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_protocol::{
    Version,
    checkpoint::{FileName, RunKey},
    ledger::Ledger,
    reasons::{Code, Reason},
    record::RunRecord,
    refreshes::{Refresh, Refreshes},
};
use baton_store::{LocalStores, Missing, Store};
use baton_submission::Submission;
use futures::future::join;
use tokio::time::sleep;

use crate::{
    CoordinatorService,
    errands::{RefreshRequest, Refreshed},
    lease::{Deposed, Lease},
    loop_end::LoopEnd,
    retention::Retention,
};

const FIRST_RETRY: Duration = Duration::from_millis(100);
const LAST_RETRY: Duration = Duration::from_secs(3);

/// Returns once a version needs a later submission, and the next epoch can begin with both.
pub(crate) async fn run(lease: &Lease, loop_end: &LoopEnd, retention: &Retention) -> Result<(), Deposed> {
    let version = loop_end.due_refresh.wait(|due| *due).await;
    loop_end.ledger.update(Ledger::wind_down);
    let earlier_are_saved = loop_end.ledger.until(|ledger| ledger.saved_through() + 1 == version);
    if version <= lease.record().saved_version() {
        earlier_are_saved.await;
        *lease.replayed.lock() = *loop_end.replayed.lock();
        return Ok(());
    }
    let (refreshed, ()) = join(fix_anew(lease, loop_end, version), earlier_are_saved).await;
    // Or a run whose epochs are short might never let a version go.
    let _advancing = retention.advancing.lock().await;
    let change = |record: &mut RunRecord| {
        record.refreshes = Some(refreshed.refreshes);
        record.real_places.add(refreshed.real_places.iter());
        // What was counted is of other rows. And the limit on changes of plan is not for months.
        match record.replans.fallback() {
            Some(_) => record.replans.forget(),
            None => record.replans = Default::default(),
        }
        loop_end.report(record);
    };
    lease.write(change).await
}

/// An input that cannot be read pauses the run, as its owner can mend it. But it may be only this worker that cannot read it, so
/// each round also asks one of the others.
async fn fix_anew(lease: &Lease, loop_end: &LoopEnd, version: Version) -> Refreshed {
    let (fleet, request, mut retry) = (&lease.service.fleet, RefreshRequest(lease.run.clone(), version), FIRST_RETRY);
    let mut other = lease.refresher.lock().take().and_then(|name| fleet.named(&name));
    loop {
        if let Some(other) = &other
            && let Ok(Ok(refreshed)) = fleet.call(other, &request).await
        {
            *lease.refresher.lock() = Some(other.name.clone());
            *loop_end.unrefreshed.lock() = None;
            return refreshed;
        }
        let reply = fleet.call(&fleet.me, &request).await.unwrap_or_else(|error| Err(error.to_string()));
        let explain = |cause| {
            Reason::new(Code::RefreshFailed, format!("an input cannot be refreshed for version {version}: {cause}"))
        };
        *loop_end.unrefreshed.lock() = reply.as_ref().err().map(explain);
        if let Ok(refreshed) = reply {
            return refreshed;
        }
        let members = fleet.known();
        let others = members.iter().filter(|it| it.name != fleet.me.name && !it.has_left() && !fleet.is_suspect(it));
        other = others.min_by_key(|it| other.as_ref().is_some_and(|last| it.name <= last.name)).cloned();
        sleep(retry).await;
        retry = LAST_RETRY.min(retry * 2);
    }
}

impl CoordinatorService {
    /// The run's newest submission that is not for a later version. This one must not be before its oldest checkpoint.
    pub async fn submission_at(&self, record: &RunRecord, version: Version) -> Result<Arc<Submission>, Reason> {
        let lists = lists(&self.store, record, version).await.map_err(out_of_reach)?;
        let until_then = lists.iter().flat_map(|(_, list)| &list.recent).filter(|it| it.shown.version <= version);
        match until_then.max_by_key(|it| it.shown.version).map(|it| it.submission) {
            Some(file) => self.refreshed_submission(&record.run, file).await,
            None => self.submissions.load(record).await,
        }
    }

    /// That of a [`Refresh`].
    pub async fn refreshed_submission(&self, run: &RunKey, file: FileName) -> Result<Arc<Submission>, Reason> {
        self.submissions.load_from(file.digest, async { self.store.get(run, file).await.map_err(out_of_reach) }).await
    }

    /// The files that these refreshes of the run consist of, as far as versions after `base` read them.
    pub async fn files_of_refreshes(
        &self,
        run: &RunKey,
        refreshes: &[Refresh],
        base: Version,
    ) -> Result<Vec<FileName>, Reason> {
        let mut files = Vec::new();
        for refresh in Vec::from_iter(refreshes.iter().filter(|it| !it.submission.has_expired(base))) {
            files.push(refresh.submission);
            if let Some(copy) =
                self.refreshed_submission(run, refresh.submission).await?.inputs[refresh.position].copy()
            {
                files.extend(baton_inputs::files_of_copy(&self.store, run, copy).await.map_err(out_of_reach)?);
            }
        }
        Ok(files)
    }
}

/// The run's refreshes that this version or a later one reads, the oldest first.
pub async fn refreshes_from(store: &Store, record: &RunRecord, version: Version) -> Result<Vec<Refresh>, Missing> {
    let all = lists(store, record, version).await?.into_iter().flat_map(|(_, list)| list.recent);
    // One that outlasts its list is in the next as well.
    let distinct = BTreeMap::from_iter(all.map(|refresh| ((refresh.shown.version, refresh.position), refresh)));
    Ok(distinct.into_values().filter(|refresh| refresh.shown.last_version >= version).collect())
}

/// Those that a fork has from its parent, and makes its own as it comes to them.
pub async fn inherited_refreshes(
    store: &Store,
    run: &RunKey,
    submission: &Submission,
) -> Result<Vec<Refresh>, Missing> {
    let Some(list) = submission.inheritance.refreshes else { return Ok(Vec::new()) };
    Ok(store.load::<Refreshes>(run, &[FileName::irreplaceable(list)]).await?.recent)
}

/// The newest list, and the earlier ones as far back as this version.
pub(crate) async fn lists(
    store: &Store,
    record: &RunRecord,
    version: Version,
) -> Result<Vec<(FileName, Refreshes)>, Missing> {
    let (mut lists, mut next) = (Vec::new(), record.refreshes);
    while let Some(file) = next {
        let list: Refreshes = store.load(&record.run, &[file]).await?;
        next = list.earlier.filter(|earlier| earlier.version >= version);
        lists.push((file, list));
    }
    Ok(lists)
}

fn out_of_reach(missing: Missing) -> Reason {
    Reason::new(Code::RefreshOutOfReach, format!("a refreshed input is out of reach ({missing})"))
}
