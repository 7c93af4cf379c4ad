//! Finds for each input the [`Filter`] by which it is pruned.
//!
//! This goes by the graph as it is written, so no plan has a say. `wanted` takes the workflow's conditions down to the inputs,
//! `ranges` turns each into ranges of a column's values, and `inverse` does that through casts and other increasing functions.
//! Whatever one of them does not understand lets every row pass. After pruning, `redundant` drops the conditions that have done their work.

mod inverse;
mod ranges;
mod redundant;
mod wanted;

use std::sync::Arc;

use arrow::{array::ArrayRef, datatypes::DataType};
use baton_columns::{Batch, Evaluator, Iteration, RuleCache};
use baton_plan::{Expr, ExprKind, Graph};
use baton_types::{Filter, Value};

pub(crate) use self::redundant::drop_redundant;

const MOST_LEVELS: usize = 6;
const MOST_TESTS: usize = 1000;

/// In the order of the inputs. A stream is not pruned.
pub(crate) fn of_inputs(graph: &Graph) -> Vec<Filter> {
    let calculator = Calculator::of(graph);
    let filter =
        |wanted: wanted::Wanted| bounded(wanted.map(&mut |clause| calculator.filter(clause).unwrap_or_default()));
    let inputs = graph.inputs.iter().zip(wanted::of_inputs(graph));
    inputs.map(|(input, wanted)| if input.is_stream { Filter::ALWAYS } else { filter(wanted) }).collect()
}

/// A filter of bounded size, which all rows pass that pass this one.
pub(crate) fn bounded(filter: Filter) -> Filter {
    filter.cut_to(MOST_LEVELS, &mut { MOST_TESTS })
}

/// Evaluates expressions just as the run will, so that no conversion between types is written a second time.
/// Outside a dry run it has no iteration, and knows only literals.
pub(crate) struct Calculator(Option<Iteration>);

impl Calculator {
    pub(crate) fn of(graph: &Graph) -> Self {
        let rules = Arc::new(RuleCache::new(graph.predicates.clone(), Vec::new()));
        Self(Some(Iteration::new(0, false, Vec::new(), rules)))
    }

    /// Gives `None` if it fails for any row.
    pub(crate) fn evaluate(&self, value: &Evaluator, rows: &Batch) -> Option<ArrayRef> {
        baton_sandbox::catch_panic(|| value.evaluate(rows, self.0.as_ref()?).ok()?[0].to_arrow().ok()).ok()?
    }

    /// Unless it is no constant, or is NULL or an error. One that builds a text or a list may take any time and room.
    fn constant(&self, value: &Expr) -> Option<Value> {
        let is_unfit = |part: &Expr| match &part.kind {
            ExprKind::Literal(_) => false,
            ExprKind::Column(_) => true,
            _ => !part.data_type.is_primitive() && part.data_type != DataType::Boolean,
        };
        let array = match &value.kind {
            ExprKind::Literal(known) => known.to_array().ok()?,
            _ if value.any(&is_unfit) || value.depends_on_version() => return None,
            _ => self.evaluate(&Evaluator::new(std::slice::from_ref(value)), &Batch::new(Vec::new(), 1))?,
        };
        Value::of(&array, 0)
    }
}
