//! Evaluates a list of expressions over batches.

use baton_expr::{EvalError, Expr};
use baton_sandbox::Supervisor;

use crate::{
    BATCH_ROWS, Batch, Column, Iteration, Kernels,
    column::width::most_bytes,
    eval::{Dag, DagBuilder, Frame, NodeId, Step},
};

/// An expression may hold a column for each of its terms.
const MOST_ROWS_AT_ONCE: usize = 4 * BATCH_ROWS;

/// A list of expressions, compiled. What they have in common is computed once for each batch.
#[derive(Debug)]
pub struct Evaluator {
    dag: Dag,
    roots: Vec<NodeId>,
    kernels: Kernels,
}

impl Evaluator {
    /// Compiles `expressions`.
    pub fn new(expressions: &[Expr]) -> Self {
        Self::with_kernels(expressions, Kernels::configured())
    }

    /// Compiles `expressions`, for the given kernels.
    pub fn with_kernels(expressions: &[Expr], kernels: Kernels) -> Self {
        let mut builder = DagBuilder::default();
        let roots = expressions.iter().map(|expression| builder.add(expression)).collect();
        Self { dag: builder.finish(), roots, kernels }
    }

    /// Compiles the rule sets that the expressions use, as a lane starts. Where errors are tracked a bad one is an
    /// error only for the rows that it is applied to, and so not yet here.
    pub fn bind(&self, iteration: &Iteration) -> Result<(), EvalError> {
        self.dag.rule_sites().try_for_each(|site| match iteration.rule_set(site) {
            Err(error) if error.is_of_workflow() && self.dag.catches_errors() => Ok(()),
            bound => bound.map(drop),
        })
    }

    /// One column for each expression. One that only names a column gives that column, unread. All results must fit in
    /// memory at once, so a caller that can take them a few at a time uses [`Self::each_piece`].
    pub fn evaluate(&self, batch: &Batch, iteration: &Iteration) -> Result<Vec<Column>, EvalError> {
        if batch.rows() > MOST_ROWS_AT_ONCE {
            return self.evaluate_by_batches(batch, |rows| self.evaluate(rows, iteration));
        }
        match self.at_once(batch, iteration) {
            Err(EvalError::NoRoom(_)) if batch.rows() > 1 => self.evaluate_in_pieces(batch, iteration),
            outcome => outcome,
        }
    }

    /// The same, for a caller that holds a lock. It keeps its thread until it is done.
    pub fn evaluate_under_lock(&self, batch: &Batch, iteration: &Iteration) -> Result<Vec<Column>, EvalError> {
        Supervisor::without_yielding(|| self.evaluate(batch, iteration))
    }

    /// The same, for a caller that can come back with fewer rows. If their values are too large for one step, it gives
    /// [`EvalError::NoRoom`] before they take the memory.
    pub fn evaluate_unless_wide(&self, batch: &Batch, iteration: &Iteration) -> Result<Vec<Column>, EvalError> {
        let at_once = |rows: &Batch| self.at_once(rows, iteration);
        if batch.rows() > MOST_ROWS_AT_ONCE { self.evaluate_by_batches(batch, at_once) } else { at_once(batch) }
    }

    /// For a window's partition or a join's table. Only the results are there for all rows at once.
    fn evaluate_by_batches(
        &self,
        all: &Batch,
        evaluate: impl Fn(&Batch) -> Result<Vec<Column>, EvalError>,
    ) -> Result<Vec<Column>, EvalError> {
        let mut pieces = vec![Vec::new(); self.roots.len()];
        for first in (0..all.rows()).step_by(BATCH_ROWS) {
            let results = evaluate(&all.slice(first, BATCH_ROWS.min(all.rows() - first)))?;
            pieces.iter_mut().zip(results).for_each(|(pieces, result)| pieces.push(result));
        }
        let whole = |(&root, pieces): (&NodeId, Vec<Column>)| match self.dag.nodes[root].form.step {
            Step::Column(position) => all.column(position).clone(),
            _ => Column::concat(&pieces),
        };
        Ok(self.roots.iter().zip(pieces).map(whole).collect())
    }

    /// For rows whose values on the way are too large to have all at once. The results are there twice while they are
    /// joined, so they may have half of the thread's memory.
    #[cold]
    fn evaluate_in_pieces(&self, batch: &Batch, iteration: &Iteration) -> Result<Vec<Column>, EvalError> {
        let most_bytes = (2 * most_bytes(batch.rows()).max(batch.bytes())).max(Supervisor::memory_bytes() / 2);
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        self.each_piece(batch, iteration, |_, piece| {
            bytes += piece.bytes();
            pieces.push(piece);
            let cause = || format!("its expressions give over {} MiB for rows that it needs at once", most_bytes >> 20);
            if bytes <= most_bytes { Ok(()) } else { Err(EvalError::NoRoom(cause())) }
        })?;
        Ok(Batch::concat(&pieces).columns().to_vec())
    }

    /// Gives rows and their results to `take`: all at once, or else in order, as many at a time as there is room for.
    pub fn each_piece(
        &self,
        batch: &Batch,
        iteration: &Iteration,
        mut take: impl FnMut(Batch, Batch) -> Result<(), EvalError>,
    ) -> Result<(), EvalError> {
        let (mut done, mut step) = (0, batch.rows());
        while done < batch.rows() {
            let rows = batch.slice(done, step.min(batch.rows() - done));
            match self.at_once(&rows, iteration) {
                Err(EvalError::NoRoom(_)) if rows.rows() > 1 => step = rows.rows() / 2,
                columns => {
                    let results = Batch::new(columns?, rows.rows());
                    done += rows.rows();
                    take(rows, results)?;
                }
            }
        }
        Ok(())
    }

    fn at_once(&self, batch: &Batch, iteration: &Iteration) -> Result<Vec<Column>, EvalError> {
        let mut frame = Frame::new(&self.dag, batch, iteration, self.kernels);
        let results = self.roots.iter().map(|&root| frame.value(root)).collect::<Result<Vec<_>, _>>()?;
        frame.finish()?;
        Ok(results)
    }
}
