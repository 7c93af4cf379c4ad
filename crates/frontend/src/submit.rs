//! Accepting a run.

use std::pin::pin;

use baton_catalog::Unavailable;
use baton_cluster::{Entry, run_errors};
use baton_coordinator::{begin, compile_ahead, consider, plan_ahead};
use baton_inputs::DataRoot;
use baton_protocol::{
    Digest,
    access::Sources,
    checkpoint::RunKey,
    orders::Quote,
    params,
    record::{Facts, RunRecord},
    stored,
    view::{Refusal, RunStatus, Submit},
};
use baton_submission::{Submission, Summary};
use bytes::Bytes;
use futures::future::maybe_done;

use crate::{Parts, Worker, deliveries, unavailable};

/// A submission is copied several times as it is stored, which cannot be stopped. So those with more files take turns.
const FEW_FILES: usize = 4096;

impl Worker {
    /// Gets ready for a submission that is about to come. Nothing checks who asks, so no client may reach this.
    pub async fn check_ahead(self, request: Submit) {
        if request.validate().is_ok() {
            let Parts { plans, inputs, coordinator, .. } = &*self.parts;
            plans.check_ahead(inputs, &request, |definition| compile_ahead(coordinator, &request, definition)).await;
        }
    }

    /// Accepts a run, unless there is one with that id, which must then be of the same request. Returns once the
    /// submission is durable. See [`baton_protocol::orders`] for the `quote`.
    pub async fn submit(&self, request: Submit, quote: Quote) -> Result<RunStatus, Refusal> {
        request.validate()?;
        let request = self.while_it_fits(self.parts.plans.with_plain_settings(request)).await??;
        let (parts, id) = (&self.parts, &request.id);
        // The vote on the inputs goes by the catalog's members, of which it may lack most until it has recovered.
        if !parts.registry.is_open() {
            parts.registry.get(id).await.map_err(unavailable)?;
        }
        let mut checked = pin!(maybe_done(async {
            let (tuning, table_bytes) = (&parts.coordinator.tuning, parts.fleet.me.table_bytes);
            let may_compile = |definition: &_| compile_ahead(&parts.coordinator, &request, definition);
            let checked = Submission::new(
                &parts.plans,
                &parts.inputs,
                (tuning, table_bytes),
                (&request, &[]),
                None,
                self.capturing(),
                may_compile,
            );
            let checked = self.while_it_fits(checked).await?;
            checked.inspect(|(submission, ..)| plan_ahead(&parts.coordinator, &request, submission))
        }));
        let mut found = pin!(parts.registry.get(id));
        // The check goes on meanwhile, but a run that exists does not wait for it: its inputs may be gone by now.
        let found = tokio::select! {
            biased;
            found = &mut found => found,
            () = &mut checked => found.await,
        };
        let entry = found.map_err(unavailable)?;
        if let Some(record) = entry.live() {
            return self.show_as_asked(record, request.digest()).await;
        }
        self.check_free(&entry, id, quote).await?;
        checked.as_mut().await;
        let (mut submission, summary, sources) = checked.take_output().expect("it is done")?;

        let record = self.draft(&entry, &request, quote, (&submission, summary, sources)).await?;
        self.copy_small_inputs(&mut submission, &record).await?;
        self.show_as_asked(&self.enter(entry, record, submission, quote).await?, request.digest()).await
    }

    /// The record of a new run that is to take the place of `entry`. The run's files can be written from then on.
    pub(crate) async fn draft(
        &self,
        entry: &Entry,
        request: &Submit,
        quote: Quote,
        checked: (&Submission, Summary, Sources),
    ) -> Result<RunRecord, Refusal> {
        let mut record = RunRecord::new(request.id.clone(), self.facts(request, checked).await?, entry.record.as_ref());
        record.note_command(quote.command);
        self.check_access(&record).await?;
        Ok(record)
    }

    pub(crate) async fn facts(
        &self,
        request: &Submit,
        (submission, summary, sources): (&Submission, Summary, Sources),
    ) -> Result<Facts, Refusal> {
        let parts = &self.parts;
        Ok(Facts {
            edition: baton_protocol::edition::EDITION,
            name: summary.name.as_str().into(),
            owner: request.owner.as_str().into(),
            iterations: summary.iterations,
            submitted_at_ms: parts.fleet.host.now_ms(),
            // It covers the names of the copies, which are files of the run.
            submission: Digest(0),
            request: request.digest(),
            destinations: deliveries::destinations(self, summary.destinations, &sources).await?,
            sources,
            revocation: self.last_revocation(&request.owner).await,
            settings: params::in_a_line(&submission.definition.params).into(),
            parent: None,
            stops_after: None,
            timetable: submission.definition.inputs.iter().filter_map(|it| Some(it.topic.as_ref()?.timetable)).max(),
        })
    }

    /// See [`Submission::copy_small_inputs`].
    pub(crate) async fn copy_small_inputs(
        &self,
        submission: &mut Submission,
        record: &RunRecord,
    ) -> Result<(), Refusal> {
        self.copy_inputs_up_to(submission, &record.run, self.parts.coordinator.tuning.copied_input_bytes).await
    }

    pub(crate) async fn copy_inputs_up_to(
        &self,
        submission: &mut Submission,
        run: &RunKey,
        most_bytes: u64,
    ) -> Result<(), Refusal> {
        let (parts, data) = (&self.parts, submission.definition.data.clone());
        let root = DataRoot { inputs: &parts.inputs, name: &data, turn: self.turn() };
        self.while_it_fits(submission.copy_small_inputs(root, &parts.store, run, most_bytes)).await?
    }

    /// Stores the submission, and begins its run. Gives the record that has the id then, which may be another request's.
    pub(crate) async fn enter(
        &self,
        entry: Entry,
        mut record: RunRecord,
        mut submission: Submission,
        quote: Quote,
    ) -> Result<RunRecord, Refusal> {
        let (parts, id) = (&self.parts, &record.run.id.clone());
        let files: usize = submission.inputs.iter().map(|input| input.files.len()).sum();
        let turn = if files > FEW_FILES { Some(self.while_it_fits(self.storing.lock()).await?) } else { None };
        submission.places = record.facts.sources.merge_places();
        let bytes = stored::encode(&submission);
        record.facts.submission = Digest::of(&bytes);
        let for_catalog = parts.submissions.save(&record, submission, &bytes).await.map_err(Refusal::Unavailable)?;
        drop(turn);
        self.check_permission().await?;

        let quote = Quote { orders: Some(entry.orders()), ..quote };
        let entry = create(parts, entry, &record, &for_catalog).await.map_err(unavailable)?;
        let live = match entry.live() {
            Some(live) => Ok(live.clone()),
            None => self.check_free(&entry, id, quote).await.and(Err(Refusal::Outdated(entry.orders()))),
        };
        match live.as_ref().ok().filter(|live| live.facts == record.facts) {
            Some(own) if own.epoch == 0 => begin(&parts.coordinator, id, entry),
            Some(_) => consider(&parts.coordinator, id),
            None => {}
        }
        live
    }

    /// Whether a request may begin a run under an id that has none.
    pub(crate) async fn check_free(&self, entry: &Entry, id: &str, quote: Quote) -> Result<(), Refusal> {
        if let Some(tombstone) = entry.record.as_ref().filter(|tombstone| quote.is_carried_out(tombstone)) {
            self.parts.registry.confirm(tombstone).await.map_err(unavailable)?;
            return Err(Refusal::NotFound(format!("run {id} was accepted, and has been deleted since")));
        }
        quote.check(id, entry.orders())
    }

    /// The status of the run that has the request's id, unless the client would take another's rows for its answer.
    pub(crate) async fn show_as_asked(&self, record: &RunRecord, request: Digest) -> Result<RunStatus, Refusal> {
        self.check_access(record).await?;
        if record.facts.request != request {
            let id = &record.run.id;
            return Err(Refusal::Invalid(format!(
                "the id {id} is taken by a run of another workflow or data root, or with other parameters; \
                 choose another id, or delete that run"
            )));
        }
        self.parts.registry.confirm(record).await.map_err(unavailable)?;
        let lag_ms = record.lag_ms(self.parts.fleet.host.now_ms());
        Ok(RunStatus { lag_ms, ..run_errors::status_with_data(&self.parts.store, record).await })
    }
}

/// Writes `record` in place of `entry`, and gives what the catalog then has. Another copy of the request may begin the
/// run first, and that run may even be deleted meanwhile.
async fn create(parts: &Parts, mut entry: Entry, record: &RunRecord, submission: &Bytes) -> Result<Entry, Unavailable> {
    let orders = entry.orders();
    while entry.live().is_none() && entry.orders() == orders {
        entry = match parts.registry.create(&entry, record.clone(), submission).await? {
            Some(written) => written,
            None => parts.registry.get(&record.run.id).await?,
        };
    }
    Ok(entry)
}
