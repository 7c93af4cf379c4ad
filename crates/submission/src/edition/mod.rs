//! No run mixes the meanings of two releases.
//!
//! A run keeps the edition that it was submitted in, and hands it to its forks. This release computes it only if its SQL
//! ([`Edition`]) and its `inputs` are known to mean what they did then.

mod inputs;
mod partitions;

use baton_columns::ipc;
use baton_plan::{Graph, Relation};
use baton_protocol::{
    checkpoint::Head,
    view::{Diagnostic, EmptyTables},
};
use baton_sql::{EDITION, Edition, Workflow};

use crate::{Definition, NoPlan, Submission};

impl Definition {
    /// Its `workflow` has compiled to `graph`.
    pub(crate) fn check_edition(&self, workflow: &Workflow, graph: &Graph) -> Result<(), Vec<Diagnostic>> {
        let edition = Edition(self.edition);
        let admit_input = |(at, (input, pinned))| {
            let is_read =
                |column| Vec::swap_remove(&mut baton_optimizer::readable_columns(graph), at).contains(&column);
            inputs::admit(edition, input, pinned, is_read)
        };
        let admitted = workflow.inputs().iter().zip(&self.inputs).enumerate().try_for_each(admit_input);
        admitted.and_then(|()| edition.admit_workflow(workflow, graph)).map_err(|changed| {
            let hint = "submit it as a new run, once every worker is upgraded or forgotten".into();
            vec![Diagnostic { line: 1, column: 1, cause: changed.to_string(), hint }]
        })
    }
}

impl Submission {
    /// Whether this release, which has made this `graph`, may go on from the checkpoint `head`.
    pub fn check_continuation(&self, graph: &Graph, head: &Head) -> Result<(), NoPlan> {
        // What is saved with other types than those that the run was accepted with could never be read.
        if let Some(table) = with_other_types(&self.columns, graph) {
            return Err(NoPlan::OtherRelease(format!("`{table}` would get other types")));
        }
        self.check_checkpoint(graph, head)
    }

    /// Whether the versions after its checkpoint `head` mean the same in this release, to the run itself and to its forks.
    pub fn check_checkpoint(&self, graph: &Graph, head: &Head) -> Result<(), NoPlan> {
        // A definition has no files.
        for (pinned, input) in
            self.definition.inputs.iter().zip(&self.inputs).filter(|_| self.definition.edition < EDITION)
        {
            let since = pinned.edition_of_partitions(input.files.iter().chain(&input.pruned));
            Edition(self.definition.edition)
                .admit(since, format_args!("a partition value of `{}`", input.scope.path))
                .map_err(|changed| NoPlan::OtherRelease(changed.to_string()))?;
        }
        let is_fork_of_edition_1 = self.inheritance.head.is_some() && self.inheritance.parent.is_none();
        if is_fork_of_edition_1 && applies_frozen_rules_that_differ(graph, head) {
            return Err(NoPlan::OtherRelease("its `next` would apply another version of a rule set".into()));
        }
        Ok(())
    }
}

/// Edition 1 took all versions of a rule set without a `next` for equal, and so did not apply the newest.
pub fn applies_frozen_rules_that_differ(graph: &Graph, head: &Head) -> bool {
    graph.nodes.iter().flat_map(|node| node.relation.rule_calls()).any(|call| {
        call.is_newest
            && graph.nodes[graph.state[call.state].next].relation == Relation::NewestState(call.state)
            && head.pending.iter().any(|state| state.get(call.state) != head.pending[0].get(call.state))
    })
}

fn with_other_types<'a>(accepted: &'a EmptyTables, graph: &Graph) -> Option<&'a str> {
    let made = graph.state.iter().map(|table| &table.schema).chain(graph.sinks.iter().map(|sink| &sink.schema));
    let mut tables = accepted.state.iter().chain(&accepted.sinks).zip(made);
    Some(&tables.find(|(stored, made)| ipc::schema_of(&stored.arrow).ok().as_ref() != Some(made))?.0.name)
}

#[cfg(test)]
mod tests {
    use baton_protocol::view::NamedTable;

    use super::*;

    #[test]
    fn a_sink_that_changes_its_type_is_found() {
        let graph = |item: &str| {
            let workflow =
                format!("loop: {{iterations: 1}}\nsteps: {{s: SELECT {item} AS v}}\nsinks: {{out: {{from: s}}}}");
            Definition { workflow, ..Definition::default() }.compile().unwrap()
        };
        let arrow = ipc::encode(&graph("true").sinks[0].schema, &[]).unwrap();
        let accepted = EmptyTables { state: vec![], sinks: vec![NamedTable { name: "out".into(), arrow }] };
        assert_eq!(["false", "'A'"].map(|item| with_other_types(&accepted, &graph(item))), [None, Some("out")]);
    }
}
