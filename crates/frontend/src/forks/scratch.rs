//! Scratch runs: forks that compute something about their parent for one request.
//!
//! One is named by what it computes. So a request that is repeated, at any worker, finds it under way or done. It is scheduled,
//! limited and recovered as any run is, but is in no list. Whichever worker finds it old, or its parent gone, deletes it.

use std::time::Duration;

use baton_cluster::run_errors;
use baton_plan::Graph;
use baton_protocol::{
    Digest, Version, codec,
    orders::Quote,
    record::RunRecord,
    view::{Phase, Refusal, Submit},
};
use baton_submission::{EDITION, NoPlan, ONLY_STARTS};
use tokio::time::{sleep, timeout};

use super::{Descent, Kinship, LoadedRun, handover::Checkpoint};
use crate::{Terms, Worker, unavailable};

const PREFIX: &str = "scratch-";
/// How long one stays after it has ended. A client may be reading its rows.
const LIFETIME_MS: u64 = 10 * 60 * 1000;
/// About this often, some worker of the cluster looks for those that are due to go.
const CLEARING_GAP: Duration = Duration::from_secs(5);
const LOOK_GAP: Duration = Duration::from_secs(1);

/// What a scratch run computes.
pub(super) struct Scratch<'a> {
    pub parent: &'a LoadedRun,
    /// It runs the parent's iterations after this one,
    pub base: Version,
    /// up to this one.
    pub stops_after: Version,
    /// Its sinks. Without any, it is there for its last checkpoint. So it is with [`ONLY_STARTS`], whose parent is a fork
    /// that has yet to be entered.
    pub queries: Vec<String>,
    /// The inputs that are read as they are now.
    pub refresh: &'a [String],
    pub owner: &'a str,
}

impl Worker {
    /// Gives the record of the scratch run once it has finished. If there is none yet, it begins with the `checkpoint` for its graph.
    pub(super) async fn finish_scratch(
        &self,
        scratch: &Scratch<'_>,
        checkpoint: impl AsyncFnOnce(std::sync::Arc<Graph>) -> Result<Checkpoint, Refusal>,
    ) -> Result<RunRecord, Refusal> {
        let Scratch { parent, base, stops_after, ref queries, refresh, owner } = *scratch;
        let (parts, definition) = (&self.parts, &parent.submission.definition);
        if parent.record.is_of_other_edition() {
            return Err(Refusal::Invalid(NoPlan::OtherRelease.to_string()));
        }
        let only_starts = *queries == [ONLY_STARTS];
        // What is read anew may differ each time.
        let nonce = (only_starts || !refresh.is_empty()).then(|| parts.fleet.host.runtime.random());
        let key = (parent.record.facts.submission, stops_after, queries, owner, nonce, EDITION);
        let digest = Digest::of(&codec::encode(&key));
        let id = format!("{PREFIX}{digest}");
        let entry = parts.registry.get(&id).await.map_err(unavailable)?;
        if entry.live().is_none() {
            let (workflow, data, params) = (definition.workflow.clone(), definition.data.clone(), Default::default());
            let request = Submit {
                id: id.clone(),
                workflow,
                data,
                params,
                models: Default::default(),
                owner: owner.into(),
                workers: None,
            };
            let kinship = Kinship::Scratch { stops_after, queries: queries.clone() };
            let child = self.conceive(parent, request, Descent { kinship, base, refresh: refresh.into() }).await?;
            let graph = child.graph.clone();
            let checkpoint = checkpoint(graph.clone()).await?;
            let (mut record, mut submission) = self.inherit(parent, child, (&entry, Quote::default())).await?;
            record.facts.request = digest;
            if base > 0 {
                let mut head = self.take_over(&record, checkpoint).await?;
                head.cuts = self.first_cuts((parent, base), (&graph, &submission.definition), refresh).await?;
                self.begin_with((&record, &mut submission), head).await?;
            }
            if only_starts {
                // It reads the inputs as the fork has pinned them, and lasts as long as the fork's parent.
                (submission.refreshed_for, record.facts.parent) =
                    (Some(stops_after), parent.record.facts.parent.clone());
            }
            self.enter(entry, record, submission, Quote::default()).await?;
        }
        let outcome = self.while_wanted(self.await_end(&id, digest)).await?;
        if let Err(Refusal::Invalid(_)) = outcome {
            // Its cause may be mended by the next request.
            let _ = self.delete(&id, Terms { owner: Some(owner.into()), ..Terms::default() }, true).await;
        }
        outcome
    }

    async fn await_end(&self, id: &str, request: Digest) -> Result<RunRecord, Refusal> {
        loop {
            let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
            let Some(record) = entry.live().filter(|record| record.facts.request == request) else {
                return Err(Refusal::Unavailable(format!("{id}, which was to compute this, has been deleted")));
            };
            let is_stuck = record.is_stopped() || record.pause.is_some() || record.retry_status.lacks_input;
            if record.phase == Phase::Finished {
                return self.parts.registry.confirm(record).await.map(|()| record.clone()).map_err(unavailable);
            } else if is_stuck || record.phase == Phase::Paused {
                let status = run_errors::status_with_data(&self.parts.store, record).await;
                let reason = status.reason.unwrap_or_else(|| format!("{id} is {}", status.phase.name()));
                return Err(if is_stuck { Refusal::Invalid(reason) } else { Refusal::Unavailable(reason) });
            }
            let _ = timeout(LOOK_GAP, self.await_change(record)).await;
        }
    }

    /// Deletes the cluster's scratch runs when they are due to go. It never returns.
    pub async fn clear_scratch_runs(self) {
        loop {
            let fleet = &self.parts.fleet;
            let mean = CLEARING_GAP * fleet.size().max(1) as u32;
            sleep(mean / 2 + mean * (fleet.host.runtime.random() % 1000) as u32 / 1000).await;
            for record in self.parts.registry.list_prefixed(PREFIX).await.unwrap_or_default() {
                if self.is_due(&record).await {
                    let terms = Terms { uid: Some(record.status().uid), ..Terms::default() };
                    let _ = self.delete(&record.run.id, terms, true).await;
                }
            }
        }
    }

    async fn is_due(&self, record: &RunRecord) -> bool {
        let facts = &record.facts;
        let Some(parent) = facts.parent.as_ref().filter(|_| facts.stops_after.is_some() && !record.is_deleted()) else {
            return false;
        };
        let idle_since = record.ended_at_ms.or((record.phase == Phase::Paused).then_some(facts.submitted_at_ms));
        idle_since.is_some_and(|since| since + LIFETIME_MS < self.parts.fleet.host.now_ms())
            || self.parts.registry.get(&parent.run).await.is_ok_and(|entry| entry.live().is_none())
    }
}
