//! The rules that run on a finished plan. They leave its stages as they are, and fill in each operator's
//! [`baton_plan::Reuse`].

pub(crate) mod fixed_keys;
pub(crate) mod incremental;
pub(crate) mod streaming;

use std::collections::BTreeSet;

use baton_plan::{Expr, Join, JoinKind};

/// The positions of those columns of some rows that have a property.
type Marked = BTreeSet<usize>;

/// The positions of the `values` that just name a marked column.
fn passed_on(values: &[Expr], marked: &Marked) -> Marked {
    let is_marked = |at: &usize| values[*at].as_column().is_some_and(|column| marked.contains(&column));
    (0..values.len()).filter(is_marked).collect()
}

/// The marked columns of a join's result, given those of its left side, which has so many columns. An inner join puts
/// the left's key columns in place of the right's.
fn joined(join: &Join, marked: &Marked, left_width: usize) -> Marked {
    if join.kind.keeps_right_rows() {
        return Marked::new();
    }
    let twin = |(left, right): &(Expr, Expr)| {
        let is_marked = marked.contains(&left.as_column()?) && left.groups_exactly();
        Some(left_width + right.as_column().filter(|_| is_marked && join.kind == JoinKind::Inner)?)
    };
    marked.iter().copied().chain(join.keys.iter().filter_map(twin)).collect()
}
