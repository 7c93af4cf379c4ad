//! The steps that lead from a batch to the columns that a program reads. They use the ordinary joins and kernels.

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_columns::{Batch, Column, Evaluator};
use baton_plan::{EvalError, Expr};

use super::{
    Path,
    feed::{Feeds, Part},
};
use crate::{Result, keys::run_starts, lane::Downstream, layers::Layers, order::changes_if_sorted};

/// Runs are added up in a program if they have so many rows on average.
const RUN_ROWS: usize = 128;

/// A position in [`Bound::columns`].
pub(super) type Slot = usize;

/// What a join has for some rows.
pub(crate) enum Matches {
    /// Each has the row beside it in each of these batches.
    Beside(Vec<Batch>),
    /// Each has all rows of this batch, which are several.
    All(Batch),
}

impl Matches {
    /// A join is unrolled if each row has at most so many.
    pub const MOST: usize = 128;
}

/// Each has an outcome. Where it is not said, that is whether the step has worked.
#[derive(PartialEq)]
pub(super) enum Step {
    /// Adds the columns of its [`Matches`]. The left's are these, or NULLs. The outcome is how many matches each row has, or zero.
    Join(Path, Vec<Result<Slot, DataType>>),
    /// Adds one row of a table's column, as a constant.
    Repeat(Slot, usize),
    /// Adds the values of some expressions of these columns.
    Evaluate(Expressions, Vec<Slot>),
    /// Whether no two rows agree in these columns.
    AreDistinct(Vec<Slot>),
    /// Whether each row of a table's column is greater than the one before.
    Ascends(Slot),
    /// Adds the runs of this key, if they are long.
    Runs(Vec<Slot>),
}

pub(super) struct Expressions(pub Vec<Expr>, pub Arc<Evaluator>);

impl PartialEq for Expressions {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

#[derive(Default, PartialEq)]
pub(super) struct Recipe {
    /// Each with the outcome that it must have.
    pub steps: Vec<(Step, usize)>,
    pub feeds: Vec<(Slot, Part)>,
}

/// What a recipe has made of one batch.
pub(super) struct Bound {
    pub rows: usize,
    /// Those of the batch, and then what the steps have added.
    pub columns: Vec<Column>,
    /// For each [`Step::Runs`] that has worked: where each run starts, and then the number of rows.
    pub runs: Vec<Vec<u32>>,
    pub feeds: Feeds,
}

impl Recipe {
    /// `None` if a step has another outcome.
    pub fn follow(&self, batch: &Batch, next: &mut Downstream) -> Result<Option<Bound>> {
        let mut bound = Bound::new(batch);
        for (step, outcome) in &self.steps {
            if bound.take(step, next)? != *outcome {
                return Ok(None);
            }
        }
        self.feeds.iter().for_each(|&(slot, part)| _ = bound.feeds.add(&bound.columns[slot], part));
        Ok(Some(bound))
    }
}

impl Bound {
    pub fn new(batch: &Batch) -> Self {
        Self { rows: batch.rows(), columns: batch.columns().to_vec(), runs: Vec::new(), feeds: Feeds::default() }
    }

    /// Gives the step's outcome.
    pub fn take(&mut self, step: &Step, next: &mut Downstream) -> Result<usize> {
        let (rows, at) = (self.rows, |slots: &[Slot]| Vec::from_iter(slots.iter().map(|&at| self.columns[at].clone())));
        Ok(usize::from(match step {
            Step::Join(path, left) => {
                let column = |slot: &Result<Slot, _>| match slot {
                    Ok(slot) => self.columns[*slot].clone(),
                    Err(data_type) => Column::null(data_type, rows),
                };
                let (left, mut found) = (Batch::new(left.iter().map(column).collect(), rows), None);
                next.visit(path, &mut |join, next| {
                    unless_failed(join.matches(&left, next)).map(|it| found = it.flatten())
                })?;
                let (count, right) = match found {
                    Some(Matches::Beside(right)) => (right.len(), right),
                    Some(Matches::All(right)) => (right.rows(), vec![right]),
                    None => return Ok(0),
                };
                self.columns.extend(right.iter().flat_map(Batch::columns).cloned());
                return Ok(count);
            }
            Step::Repeat(table, row) => (self.columns.push(self.columns[*table].repeat(*row, rows)), true).1,
            Step::Evaluate(Expressions(_, evaluator), arguments) => {
                let values = evaluator.evaluate_unless_wide(&Batch::new(at(arguments), rows), next.iteration);
                unless_failed(values)?.map(|values| self.columns.extend(values)).is_some()
            }
            Step::AreDistinct(key) => Layers::by_key(&at(key), rows).is_some_and(|layers| layers.count == 1),
            Step::Ascends(table) => changes_if_sorted(&at(&[*table]), self.columns[*table].rows())
                .is_some_and(|changes| !changes.has_false()),
            Step::Runs(key) => long_runs(&at(key), rows).map(|starts| self.runs.push(starts)).is_some(),
        }))
    }
}

/// The operators will meet the same error, and name it.
fn unless_failed<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.is_of_workflow() || matches!(error, EvalError::NoRoom(_)) => Ok(None),
        other => other.map(Some),
    }
}

fn long_runs(key: &[Column], rows: usize) -> Option<Vec<u32>> {
    // A prepared column remembers whether it has such runs.
    let may_have_them = |column: &Column| {
        let positions = || column.as_unread_take().map(|(_, positions)| positions).filter(|it| !it.is_filter());
        let is_simple = column.as_constant().is_some() || column.data_type() == &DataType::Boolean;
        is_simple || positions().or_else(|| column.as_positions()).is_some_and(|it| it.long_runs().is_some())
    };
    let mut starts =
        if key.is_empty() { vec![0] } else { key.iter().all(may_have_them).then(|| run_starts(key, rows))?? };
    (starts.len() == 1 || starts.len() * RUN_ROWS <= rows).then_some(())?;
    starts.push(rows as u32);
    Some(starts)
}
