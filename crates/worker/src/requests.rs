//! What clients ask of a worker, but for saved versions, which are in `pages`. Any worker can answer any of it.

use std::time::UNIX_EPOCH;

use baton_catalog::Unavailable;
use baton_protocol::{
    Digest,
    checkpoint::is_valid_id,
    codec,
    copies::DURABLE_COPIES,
    record::{Facts, RunRecord},
    view::{Control, Phase, Refusal, RunStatus, Submit, WorkerStatus},
};
use futures::future::join_all;

use crate::{
    Worker, admission,
    cluster::{Entry, machines},
    deliveries, lead,
    message::{Reply, Request},
    submission::Submission,
};

/// What must be true of a run for a pause, resume, cancel or delete to be carried out.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    /// The [`RunStatus::orders`] that the client last saw.
    pub orders: Option<u64>,
    /// Its owner, unless the client may steer anyone's.
    pub owner: Option<String>,
}

impl Worker {
    /// Accepts a run, unless there is one with that id. Returns once the submission is durable.
    pub async fn submit(&self, request: Submit) -> Result<RunStatus, Refusal> {
        let node = &self.0;
        if !is_valid_id(&request.id) {
            let rule = "a run's id is 1 to 128 letters, digits, `-`, `_` or `.`, and does not begin with `.`";
            return Err(Refusal::Invalid(rule.into()));
        }
        let id = request.id.clone();
        let mut entry = node.registry.get(&id).await.map_err(unavailable)?;
        if let Some(record) = entry.live() {
            return Ok(self.show(record).await);
        }

        let workflow = request.workflow.clone();
        let (owner, tuning, nonce) = (request.owner.clone(), node.config.tuning, node.host.runtime.random());
        let checked =
            node.host.compute(admission::turn(&owner, &id, 0), move || Submission::new(&request, &tuning, nonce));
        let (submission, graph) = checked.await?;
        let destinations = deliveries::destinations(node, &workflow).await?;
        let bytes = codec::encode(&submission);
        let since_1970 = node.host.runtime.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        let facts = Facts {
            name: graph.name.clone(),
            owner,
            iterations: graph.iterations,
            submitted_at_ms: since_1970.as_millis() as u64,
            submission: Digest::of(&bytes),
            destinations,
        };
        node.submissions
            .save(&RunRecord::new(id.clone(), facts.clone(), entry.record.as_ref()), submission, &bytes)
            .await
            .map_err(Refusal::Unavailable)?;

        let record = loop {
            if let Some(record) = entry.live() {
                break record.clone();
            }
            let record = RunRecord::new(id.clone(), facts.clone(), entry.record.as_ref());
            entry = match node.registry.swap(&entry, record).await.map_err(unavailable)? {
                Some(written) => written,
                None => node.registry.get(&id).await.map_err(unavailable)?,
            };
        };
        if record.facts.submission == facts.submission {
            lead::consider(node, &id);
        } else {
            node.submissions.remove(facts.submission).await.map_err(unavailable)?;
        }
        Ok(self.show(&record).await)
    }

    /// One run. Without a catalog quorum it is reported as paused, if the workers can tell how far it has come.
    pub async fn status(&self, id: &str) -> Result<RunStatus, Refusal> {
        match self.0.registry.get(id).await {
            Ok(entry) => {
                let mut status = self.show(existing(&entry, id)?).await;
                deliveries::describe(&self.0, std::slice::from_mut(&mut status)).await;
                admission::add_places(&self.0, std::slice::from_mut(&mut status)).await;
                // This may last, if workers cannot reach each other. A follower is spared it, as it seldom does.
                if status.phase == Phase::Queued {
                    status.reason.get_or_insert_with(|| "looking for workers".into());
                }
                Ok(status)
            }
            Err(no_quorum) => {
                let remembered = self.0.witness.canvass(id).await.filter(|record| !record.deleted);
                let mut record = remembered.ok_or_else(|| unavailable(no_quorum.clone()))?;
                record.report(Phase::Paused, Some(no_quorum.to_string()));
                let mut status = RunStatus { unconfirmed: true, ..record.status() };
                status.deliveries.iter_mut().for_each(|delivery| delivery.reason = Some(no_quorum.to_string()));
                Ok(status)
            }
        }
    }

    /// Every run, by id.
    pub async fn runs(&self) -> Result<Vec<RunStatus>, Refusal> {
        let records = self.0.registry.list().await.map_err(unavailable)?;
        let mut runs: Vec<_> = records.iter().filter(|record| !record.deleted).map(RunRecord::status).collect();
        deliveries::describe(&self.0, &mut runs).await;
        admission::add_places(&self.0, &mut runs).await;
        Ok(runs)
    }

    /// Every worker, by name.
    pub async fn workers(&self) -> Result<Vec<WorkerStatus>, Refusal> {
        let fleet = &self.0.fleet;
        let members = fleet.refresh().await.map_err(unavailable)?;
        let replies = join_all(members.iter().map(|member| fleet.call(member, &Request::Ping))).await;
        let mut workers = Vec::new();
        for (member, reply) in members.iter().cloned().zip(replies) {
            workers.push(WorkerStatus {
                up: matches!(reply, Ok(Reply::Alive { .. })),
                drained: matches!(reply, Ok(Reply::Alive { draining: true, idle: true })),
                reason: reply.err().map(|error| error.to_string()),
                draining: member.draining,
                name: member.name,
                machine: member.machine,
                host: member.host,
                address: member.address,
            });
        }
        Ok(workers)
    }

    /// Pauses, resumes or cancels a run. No version is saved after a pause or a cancel has returned.
    pub async fn control(&self, id: &str, control: Control, terms: Terms) -> Result<RunStatus, Refusal> {
        let record = self.change(id, terms, |record| record.control(control)).await?;
        if record.wants_lead() {
            lead::consider(&self.0, id);
        } else if record.phase.has_ended() {
            // A run that was paused has no lead to do it.
            crate::meter::archive(&self.0, id);
        }
        Ok(self.show(&record).await)
    }

    /// Ends a run if it is going, and has its output removed.
    pub async fn delete(&self, id: &str, terms: Terms) -> Result<(), Refusal> {
        let delete = |record: &mut RunRecord| {
            record.delete();
            Ok(())
        };
        let record = self.change(id, terms, delete).await?;
        self.0.witness.vouch(&record).await;
        if let Err(error) = self.0.submissions.remove(record.facts.submission).await {
            tracing::warn!(run = id, %error, "the run is deleted, but its submission stays in the catalog");
        }
        if let Err(error) = crate::meter::forget(&self.0, &record).await {
            tracing::warn!(run = id, %error, "the run is deleted, but its figures stay in the catalog");
        }
        Ok(())
    }

    /// Asks a worker to hand over its work and its copies. [`WorkerStatus::drained`] says when it has.
    pub async fn drain(&self, name: &str) -> Result<(), Refusal> {
        let fleet = &self.0.fleet;
        let members = fleet.refresh().await.map_err(unavailable)?;
        let member = members.iter().find(|member| member.name == name);
        let member = member.ok_or_else(|| Refusal::NotFound(format!("there is no worker {name}")))?;
        if machines(members.iter().filter(|other| !other.draining && other.name != name)) < DURABLE_COPIES {
            return Err(Refusal::Invalid(format!(
                "without {name} there would be fewer than two machines; add one first"
            )));
        }
        fleet.drain(member).await.map_err(unavailable)?;
        let _ = fleet.call(member, &Request::Refresh).await;
        Ok(())
    }

    async fn show(&self, record: &RunRecord) -> RunStatus {
        self.0.witness.vouch(record).await;
        record.status()
    }

    async fn change(
        &self,
        id: &str,
        Terms { orders, owner }: Terms,
        change: impl Fn(&mut RunRecord) -> Result<(), Refusal>,
    ) -> Result<RunRecord, Refusal> {
        loop {
            let entry = self.0.registry.get_for_order(id).await.map_err(unavailable)?;
            let mut record = existing(&entry, id)?.clone();
            // Judged on the very record that is swapped, as the id may pass to another owner at any moment.
            if owner.as_ref().is_some_and(|owner| *owner != record.facts.owner) {
                let owner = &record.facts.owner;
                return Err(Refusal::Forbidden(format!("run {id} is {owner}'s; only they or an admin may do that")));
            }
            record.take_order(orders)?;
            change(&mut record)?;
            // As it was written: with the old sequence number it would be no news, and no witness would be waited for.
            if let Some(written) = self.0.registry.swap(&entry, record).await.map_err(unavailable)? {
                return Ok(written.record.expect("a record was written"));
            }
        }
    }
}

pub(crate) fn existing<'a>(entry: &'a Entry, id: &str) -> Result<&'a RunRecord, Refusal> {
    entry.live().ok_or_else(|| Refusal::NotFound(format!("there is no run {id}")))
}

pub(crate) fn unavailable(error: Unavailable) -> Refusal {
    Refusal::Unavailable(error.to_string())
}
