//! Accepting a user's fork.

use arrow::datatypes::SchemaRef;
use baton_plan::Graph;
use baton_protocol::{
    experiments::Fork,
    orders::Quote,
    view::{Phase, Refusal, RunStatus, Submit},
};

use super::{LoadedRun, check_state_size, checkpoints::Wanted, not_saved};
use crate::{Worker, unavailable};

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
            return self.show_as_asked(record, digest).await;
        }
        self.check_free(&entry, &fork.id, quote).await?;
        let parent = self.load_run(id, &mut uid).await?;
        let request = request_for(&parent, &fork)?;
        let mut child = self.conceive((&parent, fork.version), request, &fork.refresh, None).await?;
        check_fit(&parent.graph, &child.graph, fork.version).map_err(Refusal::Invalid)?;
        let (submission, summary, _) = &mut child.checked;
        summary.destinations.retain(|_| fork.deliver);
        submission.inheritance.given_state = fork.state.keys().cloned().collect();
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
        let (mut record, mut submission) =
            self.hand_over(&parent, child, (checkpoint, u64::MAX), (&entry, quote)).await?;
        record.facts.request = digest;
        self.hand_over_refreshes(&parent, (&record, &mut submission), &fork.refresh).await?;
        self.hand_over_copies(&parent, &submission, &record).await?;
        self.copy_small_inputs(&mut submission, &record).await?;
        self.show_as_asked(&self.enter(entry, record, submission, quote).await?, digest).await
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
