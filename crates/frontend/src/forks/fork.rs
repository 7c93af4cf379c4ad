//! Accepting a user's fork.

use std::sync::Arc;

use baton_protocol::{
    checkpoint::{Head, NewTables},
    experiments::Fork,
    orders::Quote,
    record::RunRecord,
    view::{Phase, Refusal, RunStatus, Submit},
};
use baton_submission::{KeptTypes, ONLY_STARTS};
use bytes::Bytes;

use super::{
    Descent, Kinship, LoadedRun, Shape, carry_on::check_is_stopped, check_state_size, checkpoints::Wanted,
    handover::Checkpoint, inherit::Offspring, not_saved, scratch::Scratch, settings::check_settings,
};
use crate::{Worker, lost_columns::check_queries, turns::require_answer, unavailable};

impl Worker {
    /// Like [`Worker::submit`], for a fork of the run with this id and `uid`. It may have to wait until the parent's carried
    /// tables have been computed again.
    pub async fn fork(
        &self,
        (id, uid): (&str, Option<String>),
        fork: Fork,
        quote: Quote,
    ) -> Result<RunStatus, Refusal> {
        self.with_files_of(id, || Box::pin(self.try_fork((id, uid.clone()), fork.clone(), quote))).await
    }

    async fn try_fork(
        &self,
        (id, mut uid): (&str, Option<String>),
        mut fork: Fork,
        quote: Quote,
    ) -> Result<RunStatus, Refusal> {
        let (parts, digest) = (&self.parts, fork.digest(id));
        fork.refresh.extend(fork.models.keys().cloned());
        let entry = parts.registry.get(&fork.id).await.map_err(unavailable)?;
        // Its parent may be gone by now.
        if let Some(record) = entry.live() {
            let status = self.show_as_asked(record, digest).await?;
            if !quote.is_carried_out(record) {
                self.check_parent(record, (id, uid)).await?;
            }
            return Ok(status);
        }
        self.check_free(&entry, &fork.id, quote).await?;
        let level = parts.membership.feature_level();
        let parent = self.load_run(id, &mut uid).await?;
        check_is_stopped(&parent.record, level)?;
        let mut child = self.conceive_fork(&parent, &fork).await?;
        require_answer(&parent, fork.version, |table| fork.state.contains_key(table))?;
        let graph = child.graph.clone();
        let (submission, summary, _) = &mut child.checked;
        summary.destinations.retain(|_| fork.deliver);
        let mut given = Vec::new();
        for (name, rows) in &fork.state {
            given.push(self.while_it_fits(submission.state_rows(&parts.plans, self.turn(), (name, rows))).await??);
        }

        let mut checkpoint = None;
        if fork.version > 0 {
            let taken = self.checkpoint_for((&parent, &child), &fork, &given).await?;
            check_settings(&parent, &child, &fork, &taken.head.pending)?;
            checkpoint = Some(taken);
        }
        let (mut record, mut submission) = self.inherit(&parent, child, (&entry, quote)).await?;
        record.facts.request = digest;
        if let Some(checkpoint) = checkpoint {
            let mut head = self.take_over(&record, checkpoint).await?;
            head.cuts =
                self.first_cuts((&parent, fork.version), (&graph, &submission.definition), &fork.refresh).await?;
            if head.new_tables != NewTables::default() && submission.is_outdated_in(fork.version + 1) {
                let (record, submission) = (record.clone(), Arc::new(submission.clone()));
                let fork = LoadedRun { record, submission, shape: Shape::of(&graph) };
                self.start_new_tables(&fork, &mut head).await?;
            }
            self.begin_with((&record, &mut submission), head).await?;
        }
        let record = self.enter(entry, record, submission, quote).await?;
        let status = self.show_as_asked(&record, digest).await?;
        self.check_parent(&record, (id, uid)).await.map(|()| status)
    }

    /// What the `child` takes over from its `parent`, with the rows that are `given` for its state tables, by position.
    async fn checkpoint_for(
        &self,
        (parent, child): (&LoadedRun, &Offspring),
        fork: &Fork,
        given: &[(usize, Bytes)],
    ) -> Result<Checkpoint, Refusal> {
        let wanted = Wanted { states: parent.shape.in_flight, carried: !parent.shape.carried.is_empty() };
        let checkpoint = self.checkpoint_at(parent, fork.version, wanted, &fork.owner).await?;
        let mut checkpoint = checkpoint.for_tables_of(&parent.shape, &child.graph);
        for state in &mut checkpoint.head.pending {
            for (position, rows) in state.iter_mut().enumerate() {
                *rows = match given.iter().find(|(table, _)| *table == position) {
                    Some((_, given)) => given.clone(),
                    None => self.mend_rules((&parent.record, &child.checked.0), position, rows.clone()).await?,
                };
            }
            check_state_size(child.graph.max_state_bytes, state)?;
        }
        if parent.record.is_of_other_edition() {
            checkpoint.prove_types(&child.graph);
        }
        Ok(checkpoint)
    }

    /// Refuses a `fork` whose parent only had the id of the run that is meant.
    async fn check_parent(&self, fork: &RunRecord, (id, uid): (&str, Option<String>)) -> Result<(), Refusal> {
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let meant = uid.or(entry.live().map(|parent| parent.facts.submission.to_string()));
        let submission = self.parts.submissions.load(fork).await?;
        let is_its_parent = match submission.inheritance.parent {
            Some(parent) => meant.is_none_or(|meant| meant == parent.to_string()),
            // Disk format 9 has no parent's uid.
            None => entry.live().is_none_or(|parent| parent.facts.submitted_at_ms <= fork.facts.submitted_at_ms),
        };
        let refusal = format!(
            "the id {} is taken by a fork of another run that had the id {id}; choose another id, or delete that fork",
            fork.run.id
        );
        if is_its_parent { Ok(()) } else { Err(Refusal::Invalid(refusal)) }
    }

    /// Checks a fork, and that it can go on from its parent's checkpoint.
    async fn conceive_fork(&self, parent: &LoadedRun, fork: &Fork) -> Result<Offspring, Refusal> {
        let request = request_for(parent, fork)?;
        let descent = |refresh: &[String], kept_types: KeptTypes| {
            let kinship = Kinship::Fork { given_state: fork.state.keys().cloned().collect(), kept_types };
            Descent { kinship, base: fork.version, refresh: refresh.into() }
        };
        let conceive = |request: Submit, refresh: &[String], kept_types: KeptTypes| {
            self.conceive(parent, request, descent(refresh, kept_types))
        };
        let fit = |old: &Shape, child: &Offspring| old.check_fit(&child.graph, fork.version).map_err(Refusal::Invalid);
        if parent.record.is_of_other_edition() {
            let definition = &parent.submission.definition;
            let descent = descent(&fork.refresh, definition.kept_types.carried_from(definition.edition));
            let child = self.conceive_mended(parent, (request, fork.workflow.is_none()), descent).await?;
            fit(&parent.shape, &child)?;
            self.check_inputs(parent, &child).await?;
            if !parent.shape.carried.is_empty() && fork.version > 0 {
                // A column without a name of its own is called as it is written, so its mends count.
                let mended = self.parts.plans.to_describe(self.turn(), &parent.submission.definition);
                let mended = self.while_it_fits(mended).await??;
                let names = self.compute(move || mended.carried_columns()).await?.map_err(Refusal::Diagnostics)?;
                parent.shape.check_carried_names(&names, &child.graph).map_err(Refusal::Invalid)?;
            }
            return Ok(child);
        }
        let graph = self.graph_of(&parent.submission).await?;
        let child = conceive(request.clone(), &fork.refresh, KeptTypes::None).await?;
        // A column that `*` only passes on may go, which shows in the output. A new model may do without one.
        let (old, new) = (&*parent.submission, &child.checked.0);
        let has_new_model = graph.inputs.iter().any(|it| it.spec.is_model && child.descent.refresh.contains(&it.name));
        if (&old.definition.workflow, &old.columns) == (&new.definition.workflow, &new.columns) && !has_new_model {
            check_queries(&graph, &child.graph)?;
        }
        if fit(&parent.shape, &child).is_ok() {
            return Ok(child);
        }
        // Its tables keep their types if only the digits of parameters, its own or an ancestor's, would change them. With the
        // same values the two workflows then give the same types.
        let (definition, mut plain) = (&parent.submission.definition, request.clone());
        plain.params.retain(|name, _| !definition.params.contains_key(name));
        let (params, models) = Default::default();
        let unchanged = Submit { workflow: definition.workflow.clone(), params, models, ..request.clone() };
        let unchanged = conceive(unchanged, &[], KeptTypes::None).await?;
        fit(&Shape::of(&unchanged.graph), &conceive(plain, &fork.refresh, KeptTypes::None).await?)?;
        let child = conceive(request, &fork.refresh, KeptTypes::of(&graph)).await?;
        fit(&parent.shape, &child).map(|()| child)
    }

    /// Puts the first rows of the `fork`'s new tables into the `head` that it is to begin with. Their `start` reads the inputs as
    /// they are pinned now, and no epoch that saves a version has those if a refresh comes first.
    async fn start_new_tables(&self, fork: &LoadedRun, head: &mut Head) -> Result<(), Refusal> {
        let (LoadedRun { record, shape, .. }, base) = (fork, head.version);
        let (queries, owner) = (vec![ONLY_STARTS.into()], &*record.facts.owner);
        let scratch = Scratch { parent: fork, base, stops_after: base + 1, queries, refresh: &[], owner };
        let without_carried = Checkpoint::new(record, shape, Head { carried: Vec::new(), ..head.clone() });
        let computed = self.finish_scratch(&scratch, async |_| Ok(without_carried)).await?;
        let started =
            self.take_over(record, Checkpoint::new(&computed, shape, self.newest_head(&computed).await?)).await?;
        for state in &mut head.pending {
            let new_tables = state.iter_mut().zip(&started.pending[0]).filter(|(table, _)| table.is_empty());
            new_tables.for_each(|(table, rows)| *table = rows.clone());
        }
        head.carried.extend(started.carried);
        head.new_tables = NewTables::default();
        Ok(())
    }
}

fn request_for(parent: &LoadedRun, fork: &Fork) -> Result<Submit, Refusal> {
    let (record, definition, version) = (&parent.record, &parent.submission.definition, fork.version);
    // An upgrade may have stopped it before its first version, and if it is a fork, it may have outlived its own parent.
    let is_own_start =
        record.is_of_other_edition() && version == record.base_version() && (version > 0 || record.awaits_fork());
    if !(is_own_start || (record.base_version() + 1..=record.saved_version()).contains(&version))
        || definition.queries.is_some()
    {
        return Err(not_saved(record, version));
    } else if record.phase == Phase::Finished && version == record.saved_version() {
        return Err(Refusal::Invalid(format!(
            "version {version} is the last of run {}, and a last iteration makes no state to go on with; fork at an earlier one",
            record.run.id
        )));
    } else if version == 0 && !fork.state.is_empty() {
        return Err(Refusal::Invalid(
            "a fork at version 0 runs each `start`, and takes no `--state`; amend it instead".into(),
        ));
    }
    Ok(Submit {
        id: fork.id.clone(),
        workflow: fork.workflow.as_ref().unwrap_or(&definition.workflow).clone(),
        data: definition.data.clone(),
        params: fork.params.clone(),
        models: fork.models.clone(),
        owner: fork.owner.clone(),
        workers: None,
    })
}
