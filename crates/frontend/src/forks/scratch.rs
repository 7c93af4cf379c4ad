//! Scratch runs: forks that compute something about their parent for one request.
//!
//! One is named by what it computes. So a request that is repeated, at any worker, finds it under way or done. It is scheduled,
//! limited and recovered as any run is, but is in no list. Whichever worker finds it old, or its parent gone, deletes it.

use std::time::Duration;

use baton_cluster::run_errors;
use baton_coordinator::amendments_of;
use baton_plan::Graph;
use baton_protocol::{
    Digest, Version,
    amendments::Amendments,
    checkpoint::FileName,
    codec,
    orders::Quote,
    record::RunRecord,
    stored,
    view::{Phase, Refusal, Submit},
};
use tokio::time::{Instant, sleep, timeout};

use super::{LoadedRun, handover::Checkpoint, out_of_reach};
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
    /// Its sinks. Without any, it is there for its last checkpoint.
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
        // What is read anew may differ each time.
        let nonce = (!refresh.is_empty()).then(|| parts.fleet.host.runtime.random());
        let digest = Digest::of(&codec::encode(&(parent.record.facts.submission, stops_after, queries, owner, nonce)));
        let id = format!("{PREFIX}{digest}");
        let entry = parts.registry.get(&id).await.map_err(unavailable)?;
        if entry.live().is_none() {
            let (workflow, data, params) = (definition.workflow.clone(), definition.data.clone(), Default::default());
            let request = Submit { id: id.clone(), workflow, data, params, owner: owner.into(), workers: None };
            let child = self.conceive((parent, base), request, refresh, Some(queries.clone())).await?;
            let checkpoint = checkpoint(child.graph.clone()).await?;
            let (mut record, mut submission) =
                self.hand_over(parent, child, (checkpoint, stops_after), (&entry, Quote::default())).await?;
            (record.facts.request, record.facts.stops_after) = (digest, Some(stops_after));
            record.facts.iterations = stops_after;
            submission.inheritance.lender = Some(parent.record.run.clone());
            self.hand_over_refreshes(parent, (&record, &mut submission), refresh).await?;
            if queries.is_empty() {
                record.amendments = self.copy_amendments(&parent.record, &record).await?;
            }
            self.enter(entry, record, submission, Quote::default()).await?;
        }
        let finished = async {
            let record = self.while_wanted(self.await_end(&id, digest)).await??;
            self.compare_batches(scratch, &record).await.map(|()| record)
        };
        let outcome = finished.await;
        if let Err(Refusal::Invalid(_)) = outcome {
            // Its cause may be mended by the next request.
            let _ = self.delete(&id, Terms { owner: Some(owner.into()), ..Terms::default() }, true).await;
        }
        outcome
    }

    async fn copy_amendments(&self, from: &RunRecord, to: &RunRecord) -> Result<Amendments, Refusal> {
        let all =
            Amendments { earlier: None, recent: amendments_of(&self.parts.store, from).await.map_err(out_of_reach)? };
        if all.recent.is_empty() {
            return Ok(all);
        }
        let files = Vec::from_iter(all.recent.iter().map(|amendment| FileName::irreplaceable(amendment.rows)));
        self.copy_files((&from.run, &to.run), &files, |contents| Ok(Some(contents))).await?;
        Ok(Amendments { earlier: Some(self.keep(&to.run, stored::encode(&all)).await?.digest), recent: Vec::new() })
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

    /// A stream's batches are not kept, but their digests are. So a batch that has been replaced gives no other answer.
    async fn compare_batches(&self, scratch: &Scratch<'_>, computed: &RunRecord) -> Result<(), Refusal> {
        let parent = scratch.parent;
        let streams = parent.graph.inputs.iter().filter(|input| input.is_stream);
        let Some(stream) = streams.map(|input| &input.name).find(|name| !scratch.refresh.contains(name)) else {
            return Ok(());
        };
        // The first batch is part of the submission.
        let (first, last) = (scratch.base.max(1) + 1, scratch.stops_after.min(parent.record.saved_version()));
        let then = self.batch_digests(&parent.record, first, last).await?;
        let now = self.batch_digests(computed, first, last).await?;
        let Some(((then, _), version)) =
            then.into_iter().zip(now).zip(first..=last).find(|((then, now), _)| then != now)
        else {
            return Ok(());
        };
        let cause = match then {
            Some(_) => format!("batch {version} of `{stream}`, or of another stream, is not as the run has read it"),
            None => format!("the release that saved version {version} kept no digest of its batch of `{stream}`"),
        };
        let advice =
            format!(", or this needs columns that the run never fixed; `--refresh {stream}` reads it as it is now");
        Err(Refusal::Invalid(if scratch.queries.is_empty() { cause } else { cause + &advice }))
    }

    async fn batch_digests(
        &self,
        record: &RunRecord,
        first: Version,
        last: Version,
    ) -> Result<Vec<Option<Digest>>, Refusal> {
        let (mut digests, mut uid) = (Vec::new(), Some(record.status().uid));
        while let Some(from) = Some(first + digests.len() as Version).filter(|from| *from <= last) {
            // A run that goes on replaces its files.
            let (began, entry) = (Instant::now(), self.parts.registry.get(&record.run.id).await.map_err(unavailable)?);
            match self.versions_from(self.meant(&entry, &record.run.id, &mut uid).await?, from).await? {
                Ok(outputs) => digests.extend(outputs.iter().map(|output| output.batches)),
                Err(missing) => self.note_miss(&record.run, missing.file, began).await?,
            }
        }
        Ok(digests)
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
