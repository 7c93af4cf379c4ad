//! Accepting a user's fork.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use baton_plan::Graph;
use baton_protocol::{
    checkpoint::{Head, NewTables},
    experiments::Fork,
    orders::Quote,
    record::RunRecord,
    view::{Phase, Refusal, RunStatus, Submit},
};
use baton_submission::{KeptTypes, ONLY_STARTS};

use super::{
    Descent, Kinship, LoadedRun, check_state_size, checkpoints::Wanted, handover::Checkpoint, inherit::Offspring,
    not_saved, scratch::Scratch,
};
use crate::{Worker, lost_columns::check_queries, unavailable};

impl Worker {
    /// Like [`Worker::submit`], for a fork of the run with this id and `uid`. It may have to wait until the parent's carried
    /// tables have been computed again.
    pub async fn fork(
        &self,
        (id, mut uid): (&str, Option<String>),
        fork: Fork,
        quote: Quote,
    ) -> Result<RunStatus, Refusal> {
        let (parts, digest) = (&self.parts, fork.digest(id));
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
        let parent = self.load_run(id, &mut uid).await?;
        let mut child = self.conceive_fork(&parent, &fork).await?;
        let graph = child.graph.clone();
        let (submission, summary, _) = &mut child.checked;
        summary.destinations.retain(|_| fork.deliver);
        let mut given = Vec::new();
        for (name, rows) in &fork.state {
            given.push(self.while_it_fits(submission.state_rows(&parts.plans, self.turn(), (name, rows))).await??);
        }

        let wanted = Wanted { states: parent.graph.in_flight, carried: !parent.graph.carried.is_empty() };
        let checkpoint = self.checkpoint_at(&parent, fork.version, wanted, &fork.owner).await?;
        let mut checkpoint = checkpoint.for_tables_of(&parent.graph, &child.graph);
        for state in &mut checkpoint.head.pending {
            given.iter().for_each(|(table, rows)| state[*table] = rows.clone());
            check_state_size(&child.graph, state)?;
        }
        super::settings::check_settings(&parent, &child, &fork, &checkpoint.head.pending)?;
        let (mut record, mut submission) = self.inherit(&parent, child, (&entry, quote)).await?;
        record.facts.request = digest;
        let mut head = self.take_over(&record, checkpoint).await?;
        head.cuts = self.first_cuts((&parent, fork.version), (&graph, &submission.definition), &fork.refresh).await?;
        if head.new_tables != NewTables::default() && submission.is_outdated_in(fork.version + 1) {
            let fork = LoadedRun { record: record.clone(), submission: Arc::new(submission.clone()), graph };
            self.start_new_tables(&fork, &mut head).await?;
        }
        self.begin_with((&record, &mut submission), head).await?;
        let record = self.enter(entry, record, submission, quote).await?;
        let status = self.show_as_asked(&record, digest).await?;
        self.check_parent(&record, (id, uid)).await.map(|()| status)
    }

    /// Refuses a `fork` whose parent only had the id of the run that is meant.
    async fn check_parent(&self, fork: &RunRecord, (id, uid): (&str, Option<String>)) -> Result<(), Refusal> {
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let meant = uid.or(entry.live().map(|parent| parent.facts.submission.to_string()));
        let submission = self.parts.submissions.load(fork).await.map_err(Refusal::Unavailable)?;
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
        let conceive = |request: Submit, refresh: &[String], kept_types: KeptTypes| {
            let kinship = Kinship::Fork { given_state: fork.state.keys().cloned().collect(), kept_types };
            self.conceive(parent, request, Descent { kinship, base: fork.version, refresh: refresh.into() })
        };
        let fit = |old: &Graph, child: &Offspring| check_fit(old, &child.graph, fork.version).map_err(Refusal::Invalid);
        let child = conceive(request.clone(), &fork.refresh, KeptTypes::None).await?;
        // A column that `*` only passes on may go, which shows in the output. A new model may do without one.
        let (old, new) = (&*parent.submission, &child.checked.0);
        let has_new_model = parent.graph.inputs.iter().any(|it| it.spec.is_model && fork.refresh.contains(&it.name));
        if (&old.definition.workflow, &old.columns) == (&new.definition.workflow, &new.columns) && !has_new_model {
            check_queries(&parent.graph, &child.graph)?;
        }
        if fit(&parent.graph, &child).is_ok() {
            return Ok(child);
        }
        // Its tables keep their types if only the digits of parameters, its own or an ancestor's, would change them. With the
        // same values the two workflows then give the same types.
        let (definition, mut plain) = (&parent.submission.definition, request.clone());
        plain.params.retain(|name, _| !definition.params.contains_key(name));
        let unchanged = Submit { workflow: definition.workflow.clone(), params: Default::default(), ..request.clone() };
        let unchanged = conceive(unchanged, &[], KeptTypes::None).await?;
        fit(&unchanged.graph, &conceive(plain, &fork.refresh, KeptTypes::None).await?)?;
        let child = conceive(request, &fork.refresh, KeptTypes::of(&parent.graph)).await?;
        fit(&parent.graph, &child).map(|()| child)
    }

    /// Puts the first rows of the `fork`'s new tables into the `head` that it is to begin with. Their `start` reads the inputs as
    /// they are pinned now, and no epoch that saves a version has those if a refresh comes first.
    async fn start_new_tables(&self, fork: &LoadedRun, head: &mut Head) -> Result<(), Refusal> {
        let (LoadedRun { record, graph, .. }, base) = (fork, head.version);
        let (queries, owner) = (vec![ONLY_STARTS.into()], &*record.facts.owner);
        let scratch = Scratch { parent: fork, base, stops_after: base + 1, queries, refresh: &[], owner };
        let without_carried = Checkpoint::new(record, graph, Head { carried: Vec::new(), ..head.clone() });
        let computed = self.finish_scratch(&scratch, async |_| Ok(without_carried)).await?;
        let started =
            self.take_over(record, Checkpoint::new(&computed, graph, self.newest_head(&computed).await?)).await?;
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
    if !(record.base_version() + 1..=record.saved_version()).contains(&version) || definition.queries.is_some() {
        return Err(not_saved(record, version));
    } else if record.phase == Phase::Finished && version == record.saved_version() {
        return Err(Refusal::Invalid(format!(
            "version {version} is the last of run {}, and a last iteration makes no state to go on with; fork at an earlier one",
            record.run.id
        )));
    }
    Ok(Submit {
        id: fork.id.clone(),
        workflow: fork.workflow.as_ref().unwrap_or(&definition.workflow).clone(),
        data: definition.data.clone(),
        params: fork.params.clone(),
        owner: fork.owner.clone(),
        workers: None,
    })
}

/// Whether the fork's workflow can go on from a checkpoint of its parent's at this version.
pub(crate) fn check_fit(parent: &Graph, fork: &Graph, version: u64) -> Result<(), String> {
    if fork.in_flight != parent.in_flight {
        return Err(format!("a fork keeps its parent's `in_flight`, which is {}", parent.in_flight));
    } else if fork.iterations <= version {
        return Err(format!("`iterations` is {}, and must exceed the version of the fork, {version}", fork.iterations));
    }
    let kept = looped_tables(fork);
    let Some((kind, name, schema, key)) = looped_tables(parent).into_iter().find(|table| !kept.contains(table)) else {
        return Ok(());
    };
    let columns = Vec::from_iter(schema.fields().iter().map(|field| format!("{} {}", field.name(), field.data_type())));
    Err(format!(
        "a fork keeps its parent's {kind} table `{name}`, with {}these columns: {}",
        if key.is_empty() { "" } else { "the same key and " },
        columns.join(", ")
    ))
}

/// The kind, the name, the columns and the key of each table that goes round the loop.
fn looped_tables(graph: &Graph) -> Vec<(&str, &str, &SchemaRef, &[usize])> {
    let state = graph.state.iter().map(|table| ("state", &*table.name, &table.schema, &[][..]));
    state.chain(graph.carried.iter().map(|table| ("carried", &*table.name, &table.schema, &*table.key))).collect()
}
