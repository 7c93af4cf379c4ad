//! Since when a workflow's SQL has meant what it means in this release.
//!
//! Every epoch compiles a run's text again. Had the meaning changed, its versions would follow two definitions. So a run
//! of an earlier edition is computed only if all that it has is listed as unchanged: in `syntax` as it is written, and in
//! `typed` with its types. Whatever is not listed counts as changed. `tests/editions` holds the lists against the answers
//! of the earlier releases.

mod constants;
mod facts;
mod syntax;
mod typed;

use std::fmt::Display;

use baton_plan::{Expr, ExprKind, Graph};

use self::{facts::Facts, syntax::Context};
use crate::{
    Workflow,
    kernels::Kernel,
    query::{with_stack_for, written_expression, written_query},
};

/// Goes up with each release in which a workflow that ran before gives other rows. Commit fc3fce1 has 0, a42355aa has 1,
/// ab9d6347 has 2, and 150da0f5 has 3.
pub const EDITION: u32 = 4;

/// An edition, as a test of what is older.
#[derive(Clone, Copy, Debug)]
pub struct Edition(pub u32);

/// Something that may have meant something else in an [`Edition`].
#[derive(Debug, thiserror::Error)]
#[error("it has {0}, whose meaning may have changed between releases")]
pub struct Changed(String);

impl Edition {
    /// Passes a `construct` that has had its meaning `since` some edition.
    pub fn admit(self, since: u32, construct: impl Display) -> Result<(), Changed> {
        if (since..=EDITION).contains(&self.0) { Ok(()) } else { Err(Changed(construct.to_string())) }
    }

    /// Passes the SQL of a workflow, which has compiled to `graph`.
    pub fn admit_workflow(self, workflow: &Workflow, graph: &Graph) -> Result<(), Changed> {
        if self.0 == EDITION {
            return Ok(());
        }
        let sections = &workflow.sections;
        if sections.choices.values().any(|choices| *choices != Default::default()) {
            self.admit(2, "a model with options")?;
        }
        let declared = Vec::from_iter(sections.functions.iter().map(|(function, _)| &*function.name));
        let computed = sections.tables.iter().filter(|table| !table.kind.is_input());
        let queries = computed.flat_map(|table| [&table.source, &table.feedback, &table.delete]);
        with_stack_for(workflow.bytes, || {
            let context = Context { declared: &declared, facts: Facts::of_graph(graph) };
            for sql in queries.chain([&sections.until]).flatten() {
                syntax::admit(self, context, written_query(&sql.value).as_ref())?;
            }
            for (_, sql) in &sections.functions {
                syntax::admit_function(self, context, written_expression(&sql.value).as_ref())?;
            }
            graph.nodes.iter().try_for_each(|node| typed::admit_operator(self, &node.relation))
        })
    }

    /// Edition 2 compared some spellings of a `uuid` or an address that are now errors. Only the rows show whether a run
    /// has one, so `expr` is made to pause it there, with the cause that `describe` gives.
    pub fn halt_at_changed_rows(self, expr: &mut Expr, describe: fn(Changed) -> String) {
        expr.visit_mut(&mut |part| {
            if let ExprKind::Function(function, _) = &mut part.kind
                && function.name().starts_with("spelt_like[")
                && let Some(check) = function.inner().downcast_ref::<Kernel>()
                && let Err(changed) = self.admit(3, "another spelling of a uuid or an address")
            {
                *function = std::sync::Arc::new(check.halting(describe(changed)).into());
            }
        });
    }

    /// Passes a rule's predicate, which `parser` has read as `condition`.
    pub fn admit_predicate(self, parser: &crate::Predicates, text: &str, condition: &Expr) -> Result<(), Changed> {
        if self.0 == EDITION {
            return Ok(());
        }
        let declared = Vec::from_iter(parser.0.functions().map(|function| &*function.name));
        with_stack_for(parser.bytes_of(text), || {
            let facts = Facts::of_expr(condition);
            syntax::admit(self, Context { declared: &declared, facts }, written_expression(text).as_ref())?;
            typed::admit_condition(self, condition)
        })
    }
}
