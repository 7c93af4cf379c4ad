//! What a plan tells the evaluator about a score that matters only where it reaches a threshold.

use arrow::datatypes::DataType;

use crate::{Expr, RuleCall};

/// How a projection or a filter can treat the rows whose score is below all of its thresholds.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sieving {
    /// The score is this call, whose arguments are bare columns,
    pub call: RuleCall,
    /// plus these, which are the same in every version. Each says whether it is subtracted.
    pub bonuses: Vec<(Expr, bool)>,
    /// `Int64` or `Float64`.
    pub score_type: DataType,
    /// All that the score is compared with, here or further on. There is at least one.
    pub thresholds: Vec<Threshold>,
    /// The filters further on that keep some rows below the threshold.
    pub exceptions: Vec<Exception>,
    /// The operator's expressions, with the score read from a column that follows the others.
    pub given_score: Vec<Expr>,
}

/// Numbers that a score is compared with.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Threshold {
    /// A position in `Stage::lookups`. Without one, the threshold reads no column.
    pub lookup: Option<usize>,
    /// Over the columns of that table.
    pub value: Expr,
}

/// Rows that are of interest though they reach no threshold, such as those that were audited.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Exception {
    /// Over the operator's input. It cannot fail, and is the same in every version.
    pub condition: Expr,
    /// Whether they must have their true scores. Otherwise it is only quicker to keep them with the rows that do.
    pub needs_score: bool,
}
