//! Groups a batch that has all rows of its groups, if it is sorted by the whole key. That takes no table: a group begins
//! wherever a row differs from the one before.

use baton_columns::{Batch, Int, Selection, simd, with_ints};
use baton_functions::Grouping;

use super::{AggregateSpec, call::Call, radix_partitions::Groups};
use crate::{Result, order::changes_if_sorted};

/// `values` are the keys, and then the arguments.
pub(super) fn group(spec: &AggregateSpec, values: &Batch) -> Result<Option<Groups>> {
    let (key, arguments) = values.columns().split_at(spec.aggregation.keys.len());
    let are_exact = spec.aggregation.keys.iter().all(|key| key.groups_exactly());
    let Some(begins) = are_exact.then(|| changes_if_sorted(key, values.rows())).flatten() else { return Ok(None) };
    let firsts = Selection::from_mask(&begins);
    let count = firsts.rows();
    let mut starts = with_ints!(firsts.positions(), |rows| simd::map(rows, |row| row.wide() as u32));
    starts.push(values.rows() as u32);
    let grouping = Grouping::Segments { starts, ids: simd::run_numbers(&begins.slice(1, values.rows() - 1)) };
    let mut calls = spec.calls(0);
    Call::update_all(&mut calls, &grouping, count, spec.arguments(arguments))?;
    Ok(Some(Groups { keys: key.iter().map(|column| column.take(&firsts)).collect(), calls, count }))
}
