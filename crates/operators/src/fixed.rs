//! Values that are computed from fixed columns alone.

use arrow::array::Array;
use baton_columns::{Batch, Column, Evaluator, Iteration, Kernels, Lineage, Values};
use baton_plan::{Expr, columns_of};
use baton_sandbox::Supervisor;

use crate::Result;

/// Expressions, apart from the columns that they read. So they can be evaluated for the fixed rows behind a batch, or
/// later for a batch of which only those columns have been kept.
pub(crate) struct Computed {
    inputs: Vec<usize>,
    /// `None` if the values are the inputs themselves.
    evaluator: Option<Evaluator>,
}

impl Computed {
    pub fn new(values: &[Expr], kernels: Kernels) -> Self {
        let inputs: Vec<usize> = columns_of(values).into_iter().collect();
        let position = |column| inputs.iter().position(|input| *input == column).expect("it was just listed");
        let values: Vec<Expr> = values.iter().map(|value| value.renumbered(position)).collect();
        Self { evaluator: Some(Evaluator::with_kernels(&values, kernels)), inputs }
    }

    /// The columns at these positions, whatever their types.
    pub fn columns(inputs: Vec<usize>) -> Self {
        Self { inputs, evaluator: None }
    }

    /// The columns of `batch` that it reads.
    pub fn inputs(&self, batch: &Batch) -> Batch {
        batch.project(&self.inputs)
    }

    /// The values, from [`Self::inputs`].
    pub fn evaluate(&self, inputs: &Batch, iteration: &Iteration) -> Result<Vec<Column>> {
        self.evaluator.as_ref().map_or_else(|| Ok(inputs.columns().to_vec()), |of| of.evaluate(inputs, iteration))
    }

    /// The lineage of the columns of `batch` that it reads.
    pub fn lineage(&self, batch: &Batch) -> Option<Lineage> {
        Lineage::of(self.inputs(batch).columns())
    }

    /// The values of all the fixed rows. `None` if one fails: a filter may have dropped that row, and then it is no
    /// error.
    pub fn of_bases(&self, lineage: &Lineage, iteration: &Iteration) -> Option<Vec<Column>> {
        let bases = Batch::new(lineage.bases().to_vec(), lineage.base_rows());
        Supervisor::speculate(|| self.evaluate(&bases, iteration)).ok()
    }
}

/// The same rows, small, and marked as fixed.
pub(crate) fn fixed_copy(column: &Column) -> Column {
    let column = match column.values() {
        // Finding the texts that just these rows have would cost more than it saves.
        Values::Dictionary(_, dictionary)
            if dictionary.values().len() <= 2 * column.rows() && column.as_constant().is_none() =>
        {
            Column::new(column.data_type().clone(), column.values().clone(), column.nulls().cloned())
        }
        Values::Dictionary(..) | Values::Text(_) => column.materialise(),
        _ => column.compact(),
    };
    column.fix();
    column
}
