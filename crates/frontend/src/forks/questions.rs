//! Queries about one version of a run. A scratch run repeats that iteration, with the queries as its sinks.

use baton_plan::{Expr, Graph, KeyColumn, Passage, StateLink};
use baton_protocol::{
    Version,
    view::{Diagnostic, Phase, Refusal},
};
use baton_submission::type_name;
use baton_types::in_file;
use serde::{Deserialize, Serialize};

use super::{checkpoints::Wanted, not_saved, scratch::Scratch};
use crate::Worker;

/// Some queries over the tables of one version.
#[derive(Clone)]
pub struct Question {
    /// Left out, the newest that is saved. It may also be the one in which the run has failed.
    pub version: Option<Version>,
    /// Each may read what a step may.
    pub queries: Vec<String>,
    /// The inputs that are to be read as they are now.
    pub refresh: Vec<String>,
    /// Who asks. Left out, the work counts as that of the run's owner.
    pub asker: Option<String>,
    /// See [`crate::Terms::uid`].
    pub uid: Option<String>,
}

/// The tables that a sink's key passes through, each after those that it has the key from.
pub type KeyPath = Vec<PassedTable>;

/// One of a [`KeyPath`].
#[derive(Serialize, Deserialize)]
pub struct PassedTable {
    /// Its name.
    pub name: String,
    /// Those of its columns that are made from what the run has fixed.
    pub columns: Vec<String>,
    /// What it calls the key's columns, each with the types that it is cast to on its way to the sink.
    pub key: Vec<(String, Vec<String>)>,
    /// See [`Passage::makes_key`].
    pub makes_key: bool,
    /// The carried tables that it is made from.
    pub carried: Vec<String>,
    /// The tables before it.
    pub sources: Vec<KeySource>,
}

/// A table that a [`PassedTable`] has the key from.
#[derive(Serialize, Deserialize)]
pub struct KeySource {
    /// Its position in the path.
    pub position: usize,
    /// See [`Graph::links_met`]. They count in its [`PassedTable::columns`].
    pub links: Vec<Option<Vec<StateLink>>>,
    /// Its columns that hold `rules_hit`, each with its rule set, unless the next table applies that anew.
    pub rules_hit: Vec<(String, String)>,
}

impl Worker {
    /// Gives the id of a run whose only version has the rows of each query as a sink.
    pub async fn ask(&self, id: &str, question: Question) -> Result<String, Refusal> {
        self.with_files_of(id, || Box::pin(self.try_ask(id, question.clone()))).await
    }

    async fn try_ask(
        &self,
        id: &str,
        Question { version, queries, refresh, asker, mut uid }: Question,
    ) -> Result<String, Refusal> {
        let parent = &self.load_run(id, &mut uid).await?;
        let (record, graph) = (&parent.record, &self.graph_of(&parent.submission).await?);
        let newest = if record.phase == Phase::Failed { record.reached_version() + 1 } else { record.saved_version() };
        let version = version.unwrap_or(record.saved_version().max(record.base_version() + 1));
        if !(record.base_version() + 1..=newest).contains(&version) || record.facts.stops_after.is_some() {
            return Err(not_saved(record, version));
        }
        crate::turns::require_answer(parent, version - 1, |_| false)?;
        let owner = asker.as_deref().unwrap_or(&record.facts.owner);
        let checkpoint = async |asking: std::sync::Arc<Graph>| {
            let read = Vec::from_iter(asking.sinks.iter().flat_map(|sink| asking.carried_read_by(sink.from)));
            let wanted = Wanted { states: 1, carried: !read.is_empty() };
            let mut checkpoint = self.checkpoint_at(parent, version - 1, wanted, owner).await?;
            checkpoint
                .carried_to
                .iter_mut()
                .for_each(|to| *to = to.filter(|&it| read.contains(&graph.carried[it].name)));
            // No query reads the later versions of the back edge.
            let without_rows = Vec::from_iter(parent.submission.columns.state.iter().map(|table| table.arrow.clone()));
            checkpoint.head.pending.truncate(1);
            checkpoint.head.pending.resize(graph.in_flight as usize, without_rows);
            Ok(checkpoint)
        };
        let scratch = Scratch { parent, base: version - 1, stops_after: version, queries, refresh: &refresh, owner };
        match self.finish_scratch(&scratch, checkpoint).await {
            Err(Refusal::Diagnostics(diagnostics)) => {
                Err(Refusal::Invalid(diagnostics.iter().take(1).map(in_words).collect()))
            }
            finished => Ok(finished?.run.id),
        }
    }

    /// The way of these columns of the sink at this position. If it `is_careful`, the tables before the last have no
    /// other column that could be an error.
    pub async fn key_path(
        &self,
        (id, uid): (&str, &str),
        sink: usize,
        key: Vec<usize>,
        is_careful: bool,
    ) -> Result<KeyPath, Refusal> {
        let run = self.load_run(id, &mut Some(uid.into())).await?;
        let omitted = Vec::from_iter(run.submission.inputs.iter().map(|input| input.scope.omitted.clone()));
        let graph = self.graph_of(&run.submission).await?;
        self.compute(move || describe(&graph, &graph.key_path(graph.sinks[sink].from, key), &omitted, is_careful)).await
    }
}

/// A query is in no file, so its place would mean nothing.
fn in_words(Diagnostic { cause, hint, .. }: &Diagnostic) -> String {
    let cause =
        cause.split_once("`: ").filter(|(origin, _)| origin.starts_with("step `query ")).map_or(&**cause, |it| it.1);
    if hint.is_empty() { cause.into() } else { format!("{cause}; {hint}") }
}

fn describe(graph: &Graph, path: &[Passage], omitted: &[Vec<String>], is_careful: bool) -> KeyPath {
    let (is_unfixed, rules_hit) = (graph.columns_made_from(omitted, |_| false), graph.rules_hit_columns());
    let may_fail = graph.columns_made_from(omitted, Expr::can_fail);
    let shown = |&Passage { node, ref key, .. }: &Passage| {
        let is_last = path.last().is_some_and(|last| last.node == node);
        let is_shown = |&column: &usize| {
            let is_risk =
                is_careful && !is_last && may_fail[node][column] && key.iter().all(|it| it.position != column);
            !is_unfixed[node][column] && !is_risk && in_file(graph.nodes[node].schema.field(column).data_type()).is_ok()
        };
        Vec::from_iter((0..graph.width(node)).filter(is_shown))
    };
    let table = |passage: &Passage| {
        let name = |&column: &usize| graph.nodes[passage.node].schema.field(column).name().clone();
        let own_nodes = graph.nodes.iter().filter(|it| it.origin == graph.nodes[passage.node].origin);
        let applied = Vec::from_iter(own_nodes.flat_map(|it| it.relation.rule_calls()).map(|call| call.state));
        let source = |&position: &usize| {
            let (shown, mut links) = (shown(&path[position]), graph.links_met(passage, &path[position]));
            let renumber =
                |link: &mut StateLink| shown.binary_search(&link.row.column).map(|it| link.row.column = it).is_ok();
            links.iter_mut().flatten().for_each(|links| links.retain_mut(renumber));
            let node = path[position].node;
            let rule_set = |&column: &usize| {
                let state = rules_hit[node][column].filter(|state| !applied.contains(state))?;
                Some((graph.nodes[node].schema.field(column).name().clone(), graph.state[state].name.clone()))
            };
            KeySource { position, links, rules_hit: shown.iter().filter_map(rule_set).collect() }
        };
        let key = |it: &KeyColumn| (name(&it.position), it.casts.iter().map(type_name).collect());
        let columns = shown(passage);
        PassedTable {
            name: passage.name.clone(),
            columns: columns.iter().map(name).collect(),
            key: passage.key.iter().map(key).collect(),
            makes_key: passage.makes_key,
            carried: graph.carried_read_by(passage.node),
            sources: passage.sources.iter().map(source).collect(),
        }
    };
    path.iter().map(table).collect()
}
