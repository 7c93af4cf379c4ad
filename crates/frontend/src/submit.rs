//! Accepting a run.

use std::pin::pin;

use baton_catalog::Unavailable;
use baton_cluster::{Entry, run_errors};
use baton_coordinator::{begin, compile_ahead, consider, plan_ahead};
use baton_protocol::{
    Digest, codec,
    record::{Facts, RunRecord},
    view::{Refusal, RunStatus, Submit},
};
use baton_submission::Submission;
use futures::future::{maybe_done, try_join};

use crate::{Parts, Worker, deliveries, unavailable};

impl Worker {
    /// Gets ready for a submission that is about to come. Nothing checks who asks, so no client may reach this.
    pub async fn check_ahead(self, request: Submit) {
        if request.validate().is_ok() {
            let Parts { plans, inputs, coordinator, .. } = &*self.parts;
            plans.check_ahead(inputs, &request, |definition| compile_ahead(coordinator, &request, definition)).await;
        }
    }

    /// Accepts a run, unless there is one with that id, which must then be of the same request. Returns once the
    /// submission is durable. `orders` is how many the client thinks that the id has had: see [`Refusal::Outdated`].
    pub async fn submit(&self, request: Submit, orders: Option<u64>) -> Result<RunStatus, Refusal> {
        let (parts, id) = (&self.parts, &request.id);
        request.validate()?;
        let mut checked = pin!(maybe_done(async {
            let (tuning, table_bytes) = (&parts.coordinator.tuning, parts.fleet.me.table_bytes);
            let may_compile = |definition: &_| compile_ahead(&parts.coordinator, &request, definition);
            let checked = Submission::new(
                &parts.plans,
                &parts.inputs,
                tuning,
                table_bytes,
                &request,
                &self.clearance,
                may_compile,
            )
            .await;
            checked.inspect(|(submission, ..)| plan_ahead(&parts.coordinator, &request, &submission.definition))
        }));
        let mut found = pin!(try_join(parts.registry.get(id), parts.registry.horizon.read()));
        // The check goes on meanwhile, but a run that exists does not wait for it: its inputs may be gone by now.
        let found = tokio::select! {
            biased;
            found = &mut found => found,
            () = &mut checked => found.await,
        };
        let (entry, horizon) = found.map_err(unavailable)?;
        if let Some(record) = entry.live() {
            return self.show_as_asked(record, &request).await;
        } else if orders.is_some_and(|orders| orders != entry.orders()) {
            return Err(Refusal::Outdated(entry.orders()));
        }
        checked.as_mut().await;
        let (submission, summary, sources) = checked.take_output().expect("it is done")?;

        let bytes = codec::encode(&submission);
        let facts = Facts {
            name: summary.name.as_str().into(),
            owner: request.owner.as_str().into(),
            iterations: summary.iterations,
            submitted_at_ms: parts.fleet.host.now_ms(),
            submission: Digest::of(&bytes),
            request: request.digest(),
            destinations: deliveries::destinations(parts, summary.destinations).await?,
            sources,
        };
        facts
            .destinations
            .iter()
            .try_for_each(|destination| self.clearance.check_connection(&destination.connection))?;
        let record = RunRecord::new(id.clone(), facts, entry.record.as_ref(), &horizon);
        parts.submissions.save(&record, submission, &bytes).await.map_err(Refusal::Unavailable)?;

        let entry = create(parts, entry, &record).await.map_err(unavailable)?;
        let live = entry.live().cloned().ok_or(Refusal::Outdated(entry.orders()));
        match live.as_ref().ok().filter(|live| live.facts == record.facts) {
            Some(own) if own.epoch == 0 => begin(&parts.coordinator, id, entry),
            Some(_) => consider(&parts.coordinator, id),
            None => parts.submissions.remove(record.facts.submission).await.map_err(unavailable)?,
        }
        self.show_as_asked(&live?, &request).await
    }

    /// The status of the run that has the request's id, unless the client would take another's rows for its answer.
    async fn show_as_asked(&self, record: &RunRecord, request: &Submit) -> Result<RunStatus, Refusal> {
        self.check_access(record)?;
        if record.facts.request != request.digest() {
            let id = &request.id;
            return Err(Refusal::Invalid(format!(
                "the id {id} is taken by a run of another workflow or data root; choose another id, or delete that run"
            )));
        }
        self.parts.registry.confirm(record).await.map_err(unavailable)?;
        Ok(run_errors::status_with_data(&self.parts.store, record).await)
    }
}

/// Writes `record` in place of `entry`, and gives what the catalog then has. Another copy of the request may begin the
/// run first, and that run may even be deleted meanwhile.
async fn create(parts: &Parts, mut entry: Entry, record: &RunRecord) -> Result<Entry, Unavailable> {
    let orders = entry.orders();
    while entry.live().is_none() && entry.orders() == orders {
        entry = match parts.registry.swap(&entry, record.clone()).await? {
            Some(written) => written,
            None => parts.registry.get(&record.run.id).await?,
        };
    }
    Ok(entry)
}
