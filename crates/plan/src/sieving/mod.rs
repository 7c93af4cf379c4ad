//! Finds the scores that matter only where they reach a **threshold**.
//!
//! Most workflows score every row by a rule set, compare the score with a cutoff, and look at it again only if the row
//! is flagged. A row that is sure to stay below every cutoff then need not be scored: any low number will do.

mod known;
mod score;
mod tracker;

use arrow::datatypes::DataType;

use self::{known::Known, tracker::Tracker};
use crate::{Expr, Operator, Pipe, Plan, RuleCall, Scope, Source, StageId};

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
    /// A position in [`crate::Stage::lookups`]. Without one, the threshold reads no column.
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

impl Plan {
    /// For each of [`crate::Stage::operators`]. Only a prepared table is read often enough for it to pay.
    pub fn sievings(&self, id: StageId) -> Vec<Option<Sieving>> {
        let (stage, mut found) = (&self.stages[id], Vec::new());
        match stage.source {
            Source::Table(table) if (stage.scope, self.tables[table].scope) == (Scope::EachVersion, Scope::Once) => {
                let columns: Vec<_> = (0..self.tables[table].schema.fields().len()).map(Known::Fixed).collect();
                let is_join = |pipe: &&Pipe| matches!(pipe.operator, Operator::Join(..));
                let joins = stage.operators().into_iter().filter(is_join).collect();
                Tracker::new(self, joins).search(&stage.pipes, &columns, &mut found);
            }
            _ => found.resize(stage.operators().len(), None),
        }
        found
    }
}
