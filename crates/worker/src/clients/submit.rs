//! Accepting a run.

use std::pin::pin;

use baton_catalog::Unavailable;
use baton_protocol::{
    Digest, codec,
    record::{Facts, RunRecord},
    view::{Refusal, RunStatus, Submit},
};
use futures::future::{maybe_done, try_join};

use super::{deliveries, unavailable};
use crate::{
    Worker,
    cluster::{Entry, run_errors},
    coordinator,
    node::Node,
    submission::Submission,
};

impl Worker {
    /// Accepts a run, unless there is one with that id, which must then be of the same request. Returns once the
    /// submission is durable. `orders` is how many the client thinks that the id has had: see [`Refusal::Outdated`].
    pub async fn submit(&self, request: Submit, orders: Option<u64>) -> Result<RunStatus, Refusal> {
        let (node, id) = (&self.0, &request.id);
        request.validate()?;
        let mut checked = pin!(maybe_done(Submission::new(node, &request, &self.1)));
        let mut found = pin!(try_join(node.registry.get(id), node.registry.horizon.read()));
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
            submitted_at_ms: node.host.now_ms(),
            submission: Digest::of(&bytes),
            request: request.digest(),
            destinations: deliveries::destinations(node, summary.destinations).await?,
            sources,
        };
        facts.destinations.iter().try_for_each(|destination| self.1.check_connection(&destination.connection))?;
        let record = RunRecord::new(id.clone(), facts, entry.record.as_ref(), &horizon);
        node.submissions.save(&record, submission, &bytes).await.map_err(Refusal::Unavailable)?;

        let entry = create(node, entry, &record).await.map_err(unavailable)?;
        let live = entry.live().cloned().ok_or(Refusal::Outdated(entry.orders()));
        match live.as_ref().ok().filter(|live| live.facts == record.facts) {
            Some(own) if own.epoch == 0 => coordinator::begin(node, id, entry),
            Some(_) => coordinator::consider(node, id),
            None => node.submissions.remove(record.facts.submission).await.map_err(unavailable)?,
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
        self.0.registry.confirm(record).await.map_err(unavailable)?;
        Ok(run_errors::status_with_data(&self.0, record).await)
    }
}

/// Writes `record` in place of `entry`, and gives what the catalog then has. Another copy of the request may begin the
/// run first, and that run may even be deleted meanwhile.
async fn create(node: &Node, mut entry: Entry, record: &RunRecord) -> Result<Entry, Unavailable> {
    let orders = entry.orders();
    while entry.live().is_none() && entry.orders() == orders {
        entry = match node.registry.swap(&entry, record.clone()).await? {
            Some(written) => written,
            None => node.registry.get(&record.run.id).await?,
        };
    }
    Ok(entry)
}
