//! Aggregates each left row's range of right rows without making its pairs, as a window would. See [`baton_plan::Ranges::totals`].
//!
//! The aggregate that follows is given a partial group for each left row.

use std::{ops::Range, sync::Arc};

use baton_columns::{Batch, Evaluator, Iteration, Kernels, simd};
use baton_plan::{AggregateCall, Aggregation};

use super::sorted::{Sorted, unless_failing};
use crate::{
    Result,
    aggregate::{Call, Cover, StateTree},
    lane::Downstream,
};

/// With fewer pairs for a row, to make them is as quick.
const LEAST_PAIRS: usize = 16;

pub(super) struct Totals {
    keys: Evaluator,
    calls: Vec<AggregateCall>,
    distance: usize,
}

impl Totals {
    pub fn new((aggregation, distance): &(Aggregation, usize)) -> Self {
        Self { keys: Evaluator::new(&aggregation.keys), calls: aggregation.calls.clone(), distance: *distance }
    }

    /// Each left row matches exactly its run of `right`. Gives whether it has dealt with them.
    pub fn add(&self, left: &Batch, right: &Sorted, runs: &[Range<u32>], next: &mut Downstream) -> Result<bool> {
        if runs.iter().map(Range::len).sum::<usize>() < LEAST_PAIRS * left.rows() {
            return Ok(false);
        }
        let Some(trees) =
            self.calls.iter().map(|call| tree(call, right, next.iteration)).collect::<Result<Option<Vec<_>>>>()?
        else {
            return Ok(false);
        };
        let has_match = simd::bits(&Vec::from_iter(runs.iter().map(Range::len)), |pairs| pairs > 0);
        let cover = Cover::new(&Vec::from_iter(has_match.set_indices().map(|row| runs[row].clone())));
        let left = left.filter(&has_match);
        let mut columns = self.keys.evaluate(&left, next.iteration)?;
        for tree in trees {
            columns.extend(tree.merged(&cover)?.into_state()?);
        }
        next.push_partials(&Batch::new(columns, left.rows()), self.distance).map(|()| true)
    }
}

/// Over the sorted rows, unless an argument fails for one of them.
fn tree(call: &AggregateCall, right: &Sorted, iteration: &Iteration) -> Result<Option<Arc<StateTree>>> {
    /// Every run may bring calls of its own.
    const MOST_TREES: usize = 32;
    let mut trees = right.trees.lock();
    if let Some((_, tree)) = trees.iter().find(|(known, _)| known == call) {
        return Ok(tree.clone());
    }
    let make = || {
        let arguments = Evaluator::new(&call.arguments).evaluate_under_lock(&right.rows, iteration)?;
        let leaves = Call::new(call, 0, Kernels::Fast).state_of_rows(&arguments, right.rows.rows())?;
        StateTree::new(call, leaves, Kernels::Fast).map(Arc::new)
    };
    let tree = unless_failing(make())?;
    if trees.len() == MOST_TREES {
        trees.remove(0);
    }
    trees.push((call.clone(), tree.clone()));
    Ok(tree)
}
