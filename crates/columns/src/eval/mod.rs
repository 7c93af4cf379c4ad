//! Evaluates expressions over batches.

mod dag;
mod frame;
mod iteration;

use baton_plan::{EvalError, Expr};
pub(crate) use dag::{Dag, DagBuilder, Function, NodeId};
pub(crate) use frame::Frame;
pub use iteration::Iteration;

use crate::{Batch, Column};

/// A list of expressions, compiled. What they have in common is computed once for each batch.
#[derive(Debug)]
pub struct Evaluator {
    dag: Dag,
    roots: Vec<NodeId>,
}

impl Evaluator {
    /// Compiles `expressions`.
    pub fn new(expressions: &[Expr]) -> Self {
        let mut builder = DagBuilder::default();
        let roots = expressions.iter().map(|expression| builder.add(expression)).collect();
        Self { dag: builder.finish(), roots }
    }

    /// Checks the rule sets that the expressions use. A lane calls this as it starts, so that a bad rule fails its
    /// iteration even if no row reaches it.
    pub fn bind(&self, iteration: &Iteration) -> Result<(), EvalError> {
        self.dag.rule_sites().try_for_each(|site| site.bind(iteration).map(drop))
    }

    /// One column for each expression. One that only names a column gives that column, unread.
    pub fn evaluate(&self, batch: &Batch, iteration: &Iteration) -> Result<Vec<Column>, EvalError> {
        let mut frame = Frame::new(&self.dag, batch, iteration);
        self.roots.iter().map(|&root| frame.value(root)).collect()
    }
}
