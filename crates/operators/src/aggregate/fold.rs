//! What every aggregate has in common.

use arrow::buffer::NullBuffer;
use baton_columns::Column;
use baton_plan::AggregateCall;

use super::grouping::Grouping;
use crate::Result;

/// One running value for each group. A fold is never given a NULL: [`super::call::Call`] deals with those.
///
/// Its **state** is a fixed number of plain columns, which is how a partial result crosses the network. The
/// defaults are for a fold such as `max`, whose state is just one of its values.
pub(super) trait Fold: Send {
    /// How many columns its state has.
    fn width(&self) -> usize {
        1
    }

    /// Allocates for this many more groups.
    fn reserve(&mut self, groups: usize);

    /// Makes it have this many groups. The new ones have seen nothing.
    fn resize(&mut self, groups: usize);

    fn update(&mut self, grouping: &Grouping, values: &Column) -> Result<()>;

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        self.update(grouping, &state[0])
    }

    /// The state of each group. Its first column has `nulls`, which mark the groups that have seen nothing.
    fn into_state(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>>;

    /// The state that each row would have as a group of its own. Its first column has the NULLs of `values`.
    fn state_of_rows(&self, values: &Column) -> Result<Vec<Column>> {
        Ok(vec![values.clone()])
    }

    /// The result for each group. `counts` are those of an `avg`, and `nulls` marks the groups that have seen nothing.
    fn into_results(
        self: Box<Self>,
        call: &AggregateCall,
        counts: Option<&[i64]>,
        nulls: Option<NullBuffer>,
    ) -> Result<Column>;
}
