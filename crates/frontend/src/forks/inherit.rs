//! All that one run has from another. Its submission is [derived](Worker::derive) from that run's, which passes the checks
//! of any submission. It then [inherits](Worker::inherit) the rest, in files of its own, so that it outlives its parent.

use std::sync::Arc;

use baton_cluster::Entry;
use baton_coordinator::{amendments_of, inherited_refreshes, refreshes_from};
use baton_inputs::files_of_copy;
use baton_plan::Graph;
use baton_protocol::{
    Digest, Version,
    amendments::{Amendment, Amendments},
    checkpoint::{FileName, RunKey},
    orders::Quote,
    provenance::Parent,
    record::{Facts, RunRecord},
    refreshes::Refreshes,
    stored,
    view::{Refusal, Submit},
};
use baton_submission::{Basis, Inheritance, KeptTypes, Submission};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Checked, LoadedRun, carry_on::take_place, handover::FILES_AT_ONCE, out_of_reach};
use crate::Worker;

/// How a submission comes from a run.
#[derive(Clone)]
pub(crate) struct Descent {
    pub kinship: Kinship,
    /// That run's version that it goes on from.
    pub base: Version,
    /// The inputs that it fixes anew.
    pub refresh: Vec<String>,
}

#[derive(Clone)]
pub(crate) enum Kinship {
    /// See [`Inheritance::given_state`] and [`Basis::kept_types`].
    Fork { given_state: Vec<String>, kept_types: KeptTypes },
    /// See [`super::scratch::Scratch`].
    Scratch { stops_after: Version, queries: Vec<String> },
    /// Another run of the same sweep.
    Sibling,
    /// The run itself, from a refresh on. See [`Basis::columns`].
    Refresh { columns: Vec<Vec<String>> },
}

/// A run that has passed its checks, and has no files or record yet.
pub(crate) struct Offspring {
    pub request: Submit,
    pub descent: Descent,
    pub checked: Checked,
    pub graph: Arc<Graph>,
}

/// The same, while it is given its files.
pub(super) struct Heir<'a> {
    pub record: &'a RunRecord,
    pub submission: &'a Submission,
    pub graph: &'a Graph,
    pub descent: &'a Descent,
}

impl Worker {
    /// Checks a `request` that takes over the `parent` submission of the run with this `record`.
    pub(crate) async fn derive(
        &self,
        (record, parent): (&RunRecord, &Submission),
        request: &Submit,
        Descent { kinship, base, refresh }: &Descent,
    ) -> Result<Checked, Refusal> {
        request.validate()?;
        let (kept_types, queries, columns) = match kinship.clone() {
            Kinship::Fork { kept_types, .. } => (Some(kept_types), None, Vec::new()),
            Kinship::Scratch { queries, .. } => (None, Some(queries), Vec::new()),
            Kinship::Sibling => (None, None, Vec::new()),
            Kinship::Refresh { columns } => (None, None, columns),
        };
        let sources = &*self.sources_of(record).await?;
        let mut first_cuts = None;
        if *base > 0 && *base == record.base_version() && parent.has_topic() && !refresh.is_empty() {
            let head = baton_coordinator::first_checkpoint(&self.parts.store, record, parent).await;
            first_cuts = Some(head.map_err(super::out_of_reach)?.cuts.into_iter().map(|cut| cut.input).collect());
        }
        let basis = Basis { parent, sources, refresh, base: *base, first_cuts, kept_types, queries, columns };
        self.check((request, &[]), Some(basis)).await
    }

    /// Checks a new run that comes from the `parent`.
    pub(crate) async fn conceive(
        &self,
        parent: &LoadedRun,
        request: Submit,
        mut descent: Descent,
    ) -> Result<Offspring, Refusal> {
        let (coordinator, record) = (&self.parts.coordinator, &parent.record);
        request.validate()?;
        let moved = self.parts.plans.moved_inputs(&parent.submission.definition, &request);
        descent.refresh.extend(self.while_it_fits(moved).await??);
        // The parent need not have been stored yet.
        let then = match record.refreshes.is_some() && descent.base > 0 {
            true => coordinator.submission_at(record, descent.base).await?,
            false => parent.submission.clone(),
        };
        let checked = self.derive((record, &then), &request, &descent).await?;
        if !matches!(descent.kinship, Kinship::Sibling) {
            baton_coordinator::plan_ahead(coordinator, &request, &checked.0);
        }
        Ok(Offspring { graph: self.graph_of(&checked.0).await?, request, descent, checked })
    }

    /// Gives the record and the submission of the `child`, which then lacks only a [checkpoint](Worker::begin_with).
    ///
    /// The parent is taken apart without `..`, so that a new field does not compile until it has been given a place here.
    pub(crate) async fn inherit(
        &self,
        parent: &LoadedRun,
        child: Offspring,
        (entry, quote): (&Entry, Quote),
    ) -> Result<(RunRecord, Submission), Refusal> {
        #[rustfmt::skip]
        let RunRecord {
            run, facts, real_places,
            // The functions below read these, each with the files that it names.
            saved: _, oldest: _, batches: _, amendments: _, answers: _, refreshes: _,
            // The history of its id, and how it has fared.
            read_as: _, sequence: _, orders: _, notes: _, first_order: _, commands: _, phase: _, reason: _, error_file: _,
            retry_status: _, held: _, has_priority: _, halt: _, usage: _, suspicion: _, pause: _, may_be_slow: _,
            missing: _, replay_error: _, replay_reason: _, began_at_ms: _, ended_at_ms: _, expected_end_ms: _,
            replayed: _, restored_at: _, finish: _, marked_in: _, marks_known_to: _, deleted_at_ms: _,
            // Its workers and its plan, which change no row.
            narrowed_to: _,
            epoch: _, coordinator: _, workers: _, has_reservation: _, layout: _, needed_bytes: _, all_rule_columns: _,
            all_tie_breakers: _, must_not_fetch: _, tracks_errors: _, replans: _,
        } = &parent.record;
        #[rustfmt::skip]
        let Facts {
            submission: uid,
            // See `derive`.
            sources: _,
            // These follow from the child's own request.
            name: _, owner: _, iterations: _, submitted_at_ms: _, request: _, destinations: _, settings: _, parent: _,
            stops_after: _, timetable: _, revocation: _, edition: _,
        } = facts;
        // The functions below pass on those that the parent has not come to. The others end with its first checkpoint.
        let Inheritance {
            sweep,
            refreshes: _,
            cuts: _,
            batches: _,
            head: _,
            given_state: _,
            lender: _,
            parent: _,
            marks: _,
            replaces_parent: _,
        } = &parent.submission.inheritance;

        let Offspring { request, descent, checked: (mut submission, summary, sources), graph } = child;
        let mut record = self.draft(entry, &request, quote, (&submission, summary, sources)).await?;
        // Its state is made from all that its parent has read.
        record.real_places.add(real_places.iter());
        let theirs = self.sources_of(&parent.record).await?;
        self.clearance.inherit_lifted(&mut record.facts.sources, &theirs, real_places);
        let (given_state, stops_after) = match &descent.kinship {
            Kinship::Fork { given_state, .. } => (given_state.clone(), None),
            Kinship::Scratch { stops_after, .. } => (Vec::new(), Some(*stops_after)),
            Kinship::Sibling | Kinship::Refresh { .. } => Default::default(),
        };
        let lender = stops_after.map(|_| run.clone());
        match &lender {
            // A scratch run copies only what it cannot read otherwise.
            Some(lender) => self.copy_inputs_up_to(&mut submission, lender, 0).await?,
            None => {
                self.inherit_copies(run, &submission, &record.run).await?;
                self.copy_small_inputs(&mut submission, &record).await?;
            }
        }
        if let Kinship::Sibling = descent.kinship {
            submission.inheritance.sweep = *sweep;
            return Ok((record, submission));
        }

        record.facts.parent = Some(Parent { run: run.id.clone(), version: descent.base });
        record.facts.stops_after = stops_after;
        record.facts.iterations = record.last_version();
        if parent.record.awaits_fork() {
            take_place(&parent.record, &mut record);
        }
        let heir = Heir { record: &record, submission: &submission, graph: &graph, descent: &descent };
        let amendments = self.inherit_amendments(parent, &heir, &given_state).await?;
        let versions = (descent.base + 1, stops_after.unwrap_or(Version::MAX));
        submission.inheritance = Inheritance {
            refreshes: self.inherit_refreshes(parent, &heir).await?,
            cuts: self.hand_over_cuts((parent, &record.run), versions, &descent.refresh).await?,
            batches: self.inherit_batches(parent, &heir, versions).await?,
            parent: Some(*uid),
            marks: self.inherit_marks(parent, &record).await?,
            replaces_parent: parent.record.awaits_fork(),
            given_state,
            lender,
            head: None,
            sweep: None,
        };
        record.amendments = amendments;
        record.answers = self.inherit_answers(&parent.record, &record).await?;
        Ok((record, submission))
    }

    /// The copies of inputs that the `submission` has from another run. The originals may have changed long ago.
    async fn inherit_copies(&self, from: &RunKey, submission: &Submission, to: &RunKey) -> Result<(), Refusal> {
        for copy in Vec::from_iter(submission.inputs.iter().filter_map(|input| input.copy())) {
            let files = files_of_copy(&self.parts.store, from, copy).await.map_err(out_of_reach)?;
            self.copy_as_named((from, to), files).await?;
        }
        Ok(())
    }

    /// The amendments of the versions of the state that the heir takes over or repeats, but for the tables that it was `given`.
    /// If it carries its parent on, the later ones come too.
    async fn inherit_amendments(
        &self,
        parent: &LoadedRun,
        heir: &Heir<'_>,
        given: &[String],
    ) -> Result<Amendments, Refusal> {
        let (base, to) = (heir.descent.base, &heir.record.run);
        let last = heir.record.facts.stops_after.unwrap_or(base) + parent.shape.in_flight;
        let versions = base + 1..=if parent.record.awaits_fork() { Version::MAX } else { last };
        let inherit = |amendment: Amendment| {
            let name = &parent.shape.state[amendment.table].name;
            let table = heir.graph.state.iter().position(|table| table.name == *name)?;
            // No user's id has a slash, so the heir's own amendments can have any.
            let id = if amendment.id.contains('/') {
                amendment.id
            } else {
                format!("{}/{}", parent.record.run.id, amendment.id)
            };
            (versions.contains(&amendment.version) && !given.contains(name)).then_some(Amendment {
                id,
                table,
                ..amendment
            })
        };
        let all = amendments_of(&self.parts.store, &parent.record).await.map_err(out_of_reach)?;
        let mut list = Amendments { earlier: None, recent: all.into_iter().filter_map(inherit).collect() };
        if list.recent.is_empty() {
            return Ok(list);
        }
        let copy = async |amendment: Amendment| {
            let rows = self.parts.store.get(&parent.record.run, FileName::irreplaceable(amendment.rows)).await;
            let rows = self
                .mend_rules((&parent.record, heir.submission), amendment.table, rows.map_err(out_of_reach)?)
                .await?;
            Ok::<_, Refusal>(Amendment { rows: self.keep(to, rows).await?.digest, ..amendment })
        };
        let copies = stream::iter(Vec::from_iter(list.recent.into_iter().map(copy))).buffered(FILES_AT_ONCE);
        list.recent = self.while_it_fits(copies.try_collect()).await??;
        Ok(Amendments { earlier: Some(self.keep(to, stored::encode(&list)).await?.digest), recent: Vec::new() })
    }

    /// The refreshes that the parent has for the heir's versions, but for those of the inputs that the heir has fixed anew.
    async fn inherit_refreshes(&self, parent: &LoadedRun, heir: &Heir<'_>) -> Result<Option<Digest>, Refusal> {
        let &Heir { record, submission, graph, descent: &Descent { base, ref refresh, .. } } = heir;
        let (store, coordinator, from) = (&self.parts.store, &self.parts.coordinator, &parent.record.run);
        let mut recent = refreshes_from(store, &parent.record, base + 1).await.map_err(out_of_reach)?;
        let newest = recent.last().map_or(0, |newest| newest.shown.version);
        let inherited = inherited_refreshes(store, from, &parent.submission).await.map_err(out_of_reach)?;
        recent.extend(inherited.into_iter().filter(|it| it.shown.version > newest));
        recent.retain(|it| {
            (base + 1..=record.last_version()).contains(&it.shown.version) && !refresh.contains(&it.shown.input)
        });
        if recent.is_empty() {
            return Ok(None);
        }
        // If it needs more of one than can still be pinned, it would pause there for good.
        for old in &recent {
            let in_parent = parent.shape.inputs.iter().position(|input| input.name == old.shown.input);
            let position = graph.inputs.iter().position(|input| input.name == old.shown.input);
            let (in_parent, position) = in_parent.zip(position).expect("a fork keeps its parent's inputs");
            if !parent.submission.inputs[in_parent].covers(&submission.inputs[position]) {
                let mut basis = submission.clone();
                self.take_over_refresh((&mut basis, position), from, old).await?;
                self.derive_refreshed((record, submission), (&basis, graph), &[], old.shown.version).await?;
            }
        }
        if record.facts.stops_after.is_none() {
            let files = coordinator.files_of_refreshes(from, &recent, base).await?;
            self.copy_as_named((from, &record.run), files).await?;
        }
        Ok(Some(self.keep(&record.run, stored::encode(&Refreshes { earlier: None, recent })).await?.digest))
    }
}
