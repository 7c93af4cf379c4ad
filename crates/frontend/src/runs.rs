//! Asking how a run stands, and steering it.

use std::sync::Arc;

use baton_cluster::{Entry, run_errors};
use baton_coordinator::consider;
use baton_protocol::{
    orders::Quote,
    reasons::{Code, Reason},
    record::RunRecord,
    view::{Control, Phase, Refusal, Role, RunStatus},
};

use crate::{Worker, deliveries, unavailable};

/// What must be true of a run for a pause, resume, cancel or delete to be carried out.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    /// See [`baton_protocol::orders`].
    pub quote: Quote,
    /// The [`RunStatus::uid`] of the run that is meant. Left out, it is the one that has the id when the request comes.
    pub uid: Option<String>,
    /// Its owner, unless the client may steer anyone's.
    pub owner: Option<String>,
}

/// See [`Terms::owner`].
pub(crate) fn check_owner(record: &RunRecord, confined_to: Option<&str>) -> Result<(), Refusal> {
    let (id, owner) = (&record.run.id, &record.facts.owner);
    match confined_to.is_none_or(|caller| *caller == **owner) {
        true => Ok(()),
        false => Err(Refusal::Forbidden(format!("run {id} is {owner}'s; only they or an admin may do that"))),
    }
}

impl Worker {
    /// One run. Without a catalog quorum it is reported as paused, if the workers can tell how far it has come.
    pub async fn status(&self, id: &str) -> Result<RunStatus, Refusal> {
        match self.parts.registry.get(id).await {
            Ok(entry) => {
                let record = self.existing(&entry, id).await?;
                let visible = self.parts.registry.visible(record).await.map_err(unavailable)?;
                let mut status =
                    run_errors::status_with_data(&self.parts.store, &self.parts.registry.with_refusal(&entry, record))
                        .await
                        .up_to(&visible);
                status.lag_ms = record.lag_ms(self.parts.fleet.host.now_ms());
                deliveries::describe_one(&self.parts, &mut status).await;
                self.add_places(std::slice::from_mut(&mut status)).await;
                // This may last, if workers cannot reach each other. A follower is spared it, as it seldom does.
                if status.phase == Phase::Queued && status.reason.is_none() {
                    status.explain(&Reason::new(Code::Starting, "looking for workers"));
                }
                Ok(status)
            }
            Err(no_quorum) => {
                let remembered = self
                    .parts
                    .registry
                    .canvass(id, no_quorum.reason())
                    .await
                    .filter(|(record, _)| !record.is_deleted());
                let (mut record, visible) = remembered.ok_or_else(|| unavailable(no_quorum.clone()))?;
                self.check_access(&record).await?;
                record.report(Phase::Paused, Some(no_quorum.reason()));
                let mut status = RunStatus { unconfirmed: true, ..run_errors::status_without_data(&record) };
                status = status.up_to(&visible);
                status.lag_ms = record.lag_ms(self.parts.fleet.host.now_ms());
                status.deliveries.iter_mut().for_each(|delivery| delivery.reason = Some(no_quorum.to_string()));
                Ok(status)
            }
        }
    }

    /// What this worker has to do with a run. It answers from memory, so at once even if it is cut off. Only if it
    /// does not know the run, and the client is kept out of some data, must it ask the catalog.
    pub async fn role(&self, id: &str) -> Result<Role, Refusal> {
        let parts = &self.parts;
        let has_head = |record: Arc<RunRecord>| {
            record.saved.is_some_and(|saved| parts.local_store.may_have(&record.run, &saved.head))
        };
        let record = parts.registry.seen.newest(id);
        match &record {
            Some(record) if !record.is_deleted() => self.check_access(record).await?,
            _ if self.clearance.is_limited() => {
                let entry = parts.registry.get(id).await.map_err(unavailable)?;
                if let Some(record) = entry.live() {
                    self.check_access(record).await?;
                }
            }
            _ => {}
        }
        // Between two of its epochs, as when a run is planned again, a coordinator has no executor.
        let coordinator = record.as_ref().and_then(|record| record.coordinator.as_ref());
        if parts.coordinator.tasks.is_coordinating(id)
            && coordinator.is_some_and(|coordinator| coordinator.name == parts.fleet.me.name)
        {
            return Ok(Role::Coordinator);
        }
        let at_rest = if record.is_some_and(has_head) { Role::Replica } else { Role::None };
        let executors = parts.executors.all();
        let own = executors.iter().filter(|executor| executor.start.run.id == id && !executor.doubts_coordinator());
        let roles = own.map(|executor| if executor.loop_end.is_some() { Role::Coordinator } else { Role::Worker });
        Ok(roles.max().unwrap_or(at_rest))
    }

    /// Pauses, resumes or cancels a run, or changes its priority. No version is saved after a pause or a cancel has returned.
    pub async fn control(&self, id: &str, control: Control, mut terms: Terms) -> Result<RunStatus, Refusal> {
        if control == Control::Redeliver {
            return self.redeliver(id, terms).await;
        }
        let is_admin = terms.owner.is_none();
        if matches!(control, Control::Prioritize | Control::Deprioritize) && !is_admin {
            return Err(Refusal::Forbidden("only an admin may change a run's priority".into()));
        }
        let is_released = control == Control::Resume && self.release_delivery(id, &mut terms).await?;
        let change = |record: &mut RunRecord| {
            if control == Control::Resume && record.is_over_quota() && !is_admin {
                return Err(Refusal::Forbidden(format!("run {id} is over its quota; only an admin may resume it")));
            }
            // A run that has ended may still have rows to deliver.
            record.control(control).or_else(|has_ended| if is_released { Ok(()) } else { Err(has_ended) })
        };
        let record = self.change(id, terms, change).await?;
        if record.wants_coordinator() {
            consider(&self.parts.coordinator, id);
        } else if record.phase.has_ended() {
            // A run that was paused has no coordinator to do it.
            self.parts.coordinator.readings.archive(id);
        }
        self.parts.registry.confirm(&record).await.map_err(unavailable)?;
        Ok(run_errors::status_with_data(&self.parts.store, &record).await)
    }

    /// Ends a run if it is going, and has its output removed. Only by `force` do versions go that a database lacks.
    pub async fn delete(&self, id: &str, mut terms: Terms, force: bool) -> Result<(), Refusal> {
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.meant(&entry, id, &mut terms.uid).await?;
        let reports = match force {
            true => Default::default(),
            false => deliveries::confirmed_reports(&self.parts, record, crate::Scrutiny::AllFiles).await.map_err(
                |reason| Refusal::Unavailable(format!("{reason}; `baton delete --force` does not wait for that")),
            )?,
        };
        let delete = |record: &mut RunRecord| {
            // Judged on the very record that is swapped, as a version may be saved at any moment.
            if !force {
                deliveries::require_delivered(record, &reports)?;
            }
            record.delete(self.parts.fleet.host.now_ms());
            Ok(())
        };
        let record = self.change(id, terms, delete).await?;
        self.parts.registry.confirm(&record).await.map_err(unavailable)?;
        if let Err(error) = self.parts.submissions.remove(record.facts.submission).await {
            tracing::warn!(run = id, %error, "the run is deleted, but its submission stays in the catalog");
        }
        if let Err(error) = self.parts.coordinator.readings.forget(&record).await {
            tracing::warn!(run = id, %error, "the run is deleted, but its figures stay in the catalog");
        }
        Ok(())
    }

    /// The entry's run, if it has this `uid`. With none, it is the one that is meant from now on.
    pub(crate) async fn meant<'a>(
        &self,
        entry: &'a Entry,
        id: &str,
        uid: &mut Option<String>,
    ) -> Result<&'a RunRecord, Refusal> {
        if let Some(record) = entry.live() {
            let found = record.facts.submission.to_string();
            if *uid.get_or_insert_with(|| found.clone()) != found {
                self.parts.registry.confirm(record).await.map_err(unavailable)?;
                return Err(Refusal::NotFound(format!("run {id} was deleted, and another has its id")));
            }
        }
        self.existing(entry, id).await
    }

    /// Gives the record as it was written; or as it is now, if another copy of the request has been carried out.
    pub(crate) async fn change(
        &self,
        id: &str,
        Terms { quote, mut uid, owner }: Terms,
        change: impl Fn(&mut RunRecord) -> Result<(), Refusal>,
    ) -> Result<RunRecord, Refusal> {
        loop {
            let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
            let before = self.meant(&entry, id, &mut uid).await?;
            let mut record = before.clone();
            // Judged on the very record that is swapped, as the id may pass to another owner at any moment.
            check_owner(&record, owner.as_deref())?;
            if quote.is_carried_out(&record) {
                return Ok(record);
            }
            record.take_order(quote)?;
            if let Err(refusal) = change(&mut record) {
                // "It has ended" must not be taken back either.
                self.parts.registry.confirm(before).await.map_err(unavailable)?;
                return Err(refusal);
            }
            self.check_permission().await?;
            // As it was written: with the old sequence number it would be no news, and no mirror would be waited for.
            if let Some(written) = self.parts.registry.swap(&entry, record).await.map_err(unavailable)? {
                let written = written.record.expect("a record was written");
                if !written.wants_coordinator() {
                    baton_scheduler::withdraw(&self.parts.fleet, before).await;
                }
                return Ok(written);
            }
        }
    }
}
