//! A plan in words, for `baton explain`.

mod expr;
mod operator;
mod skipping;

use std::fmt::{self, Display, Formatter};

use arrow::datatypes::{DataType, SchemaRef};
use baton_types::Pruned;

use crate::{
    Operator, Pipe, Placement, Plan, Role, Route, Scope, Source, StageId, TableId, Target,
    graph_tools::{fields_of, schema_of},
};

/// The alternate form also says which rows each stage skips.
impl Display for Plan {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.describe(f.alternate()).iter().try_for_each(|line| writeln!(f, "{line}"))
    }
}

impl Plan {
    /// The whole plan, line by line.
    pub fn describe(&self, with_skipping: bool) -> Vec<String> {
        let in_loop = |stage: StageId| self.stages[stage].scope == Scope::EachVersion;
        let stages = (0..self.stages.len()).filter(|stage| in_loop(*stage)).count();
        let exchanges = self
            .edges
            .iter()
            .filter(|edge| in_loop(edge.from) && edge.route != Route::Local && !edge.route.is_within_machine())
            .count();
        let mut lines = vec![
            format!("{}, on {} workers", self.graph.name, self.sizing.workers),
            format!("In each iteration, stages: {stages}; places where rows cross the network (==>): {exchanges}."),
        ];
        for (scope, title) in [
            (Scope::Once, "Once, before the loop"),
            (Scope::EachVersion, "In each iteration"),
            (Scope::Until, "Before each iteration, to see whether it is the last"),
        ] {
            let mut stages = self.stages.iter().enumerate().filter(|(_, stage)| stage.scope == scope).peekable();
            if stages.peek().is_some() {
                lines.extend([String::new(), title.into()]);
            }
            for (id, _) in stages {
                lines.extend([String::new(), format!("  {}", self.describe_stage(id))]);
                lines.extend(self.describe_operators(id).iter().map(|line| format!("    {line}")));
                if with_skipping {
                    lines.extend(self.describe_skipping(id).iter().map(|line| format!("    {line}")));
                }
            }
        }
        lines
    }

    /// One line: where a stage runs, and what it reads.
    pub fn describe_stage(&self, id: StageId) -> String {
        let stage = &self.stages[id];
        let place = match stage.placement {
            Placement::Scattered => "shared among all workers",
            Placement::Sharded => "shard by shard",
            Placement::Replicated => "on each worker alike",
            Placement::Coordinator => "on the coordinator worker",
        };
        let source = match &stage.source {
            Source::Inputs { inputs, .. } => {
                let name = &self.graph.inputs[inputs[0]].name;
                let others =
                    if inputs.len() > 1 { format!(" and {} more inputs", inputs.len() - 1) } else { String::new() };
                let columns = list(self.source_schema(id).fields().iter().map(|field| field.name()));
                format!("`{name}`{others} ({columns}){}", self.describe_pruning(inputs))
            }
            Source::Table(table) => self.table_name(*table),
            Source::Edges => {
                let senders = self.edges.iter().filter(|edge| edge.to == Target::Stage(id));
                format!("the rows of stage {}", list(senders.map(|edge| edge.from)))
            }
            Source::Values(_, rows) if rows.len() == 1 => "one constant row".into(),
            Source::Values(_, rows) => format!("{} constant rows", rows.len()),
            Source::Checkpoint(carried) => {
                format!("what was saved of `{}`, after a failure", self.graph.carried[*carried].name)
            }
        };
        format!("stage {id}, {place}, reads {source}")
    }

    fn describe_pruning(&self, inputs: &[usize]) -> String {
        let sum = |part: fn(Pruned) -> u64| inputs.iter().map(|&it| part(self.graph.inputs[it].pruned)).sum::<u64>();
        let (files, all_files, groups) = (sum(|it| it.files), sum(|it| it.all_files), sum(|it| it.row_groups));
        let percent = 100.0 * sum(|it| it.bytes) as f64 / sum(|it| it.all_bytes) as f64;
        let groups = match groups {
            0 if files == 0 => return String::new(),
            0 => String::new(),
            1 => " and 1 row group".into(),
            _ => format!(" and {groups} row groups"),
        };
        format!("; pruned: skips {files} of {all_files} files{groups}, {percent:.1}% of the bytes")
    }

    /// A stage's tree: one line for each of [`crate::Stage::operators`].
    pub fn describe_operators(&self, id: StageId) -> Vec<String> {
        let mut lines = Vec::new();
        self.draw_branches(&mut lines, &self.stages[id].pipes, &self.source_schema(id), "", "");
        lines
    }

    /// The columns that a stage's first operators get.
    pub fn source_schema(&self, id: StageId) -> SchemaRef {
        let sent_to = |target: Target| {
            let edge = self.edges.iter().position(|edge| edge.to == target).expect("an edge ends there");
            let mut pipes = self.stages[self.edges[edge].from].operators().into_iter();
            let sender = pipes.find(|pipe| pipe.operator == Operator::Send(edge)).expect("each edge has a sender");
            let asker = matches!(self.edges[edge].route, Route::Ask(_)).then(|| ("asker".into(), DataType::Int32));
            schema_of(fields_of(&sender.schema).into_iter().chain(asker))
        };
        match &self.stages[id].source {
            Source::Inputs { inputs, columns, .. } => {
                self.graph.inputs[inputs[0]].schema.project(columns).expect("the input has them").into()
            }
            Source::Table(table) => self.tables[*table].schema.clone(),
            Source::Edges => sent_to(Target::Stage(id)),
            Source::Values(schema, _) => schema.clone(),
            Source::Checkpoint(carried) => {
                let saved = self.tables.iter().find(|table| table.role == Role::SavedCarried(*carried));
                saved.expect("each carried table can be restored").schema.clone()
            }
        }
    }

    /// Draws the readers of some rows: one below its input, several as a tree. An origin is named where it changes.
    fn draw_branches(&self, lines: &mut Vec<String>, pipes: &[Pipe], input: &SchemaRef, indent: &str, origin: &str) {
        for (position, pipe) in pipes.iter().enumerate() {
            let (first, rest) = match pipes.len() {
                1 => ("", ""),
                count if position + 1 == count => ("└ ", "  "),
                _ => ("├ ", "│ "),
            };
            let mut line = self.describe_operator(pipe, input) + &operator::reuse(pipe);
            if *pipe.origin != *origin {
                line = format!("{line}  [{}]", pipe.origin);
            }
            lines.push(format!("{indent}{first}{line}"));
            self.draw_branches(lines, &pipe.readers, &pipe.schema, &format!("{indent}{rest}"), &pipe.origin);
        }
    }

    /// A table, in words.
    pub fn table_name(&self, id: TableId) -> String {
        let state = |state: usize| &self.graph.state[state].name;
        let carried = |carried: usize| &self.graph.carried[carried].name;
        match self.tables[id].role {
            Role::Rows if self.tables[id].scope == Scope::Once => format!("prepared table {id}"),
            Role::Rows => format!("table {id}"),
            Role::State(table) => format!("the state `{}`", state(table)),
            Role::NewestState(table) => format!("the newest `{}`", state(table)),
            Role::Carried(table) => format!("the carried `{}`", carried(table)),
            Role::StartState(table) => format!("the first `{}`", state(table)),
            Role::NextState(table) => format!("the next `{}`", state(table)),
            Role::Until => "the answer of `until`".into(),
            Role::StartCarried(table) => format!("the first `{}`", carried(table)),
            Role::SavedCarried(table) => format!("the restored `{}`", carried(table)),
            Role::Delete(table) => format!("the keys to delete from `{}`", carried(table)),
            Role::Update(table) => format!("the update of `{}`", carried(table)),
            Role::Sink(sink) => format!("the {} `{}`", self.graph.sinks[sink].noun(), self.graph.sinks[sink].name),
        }
    }
}

/// The items, with commas between them.
fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}
