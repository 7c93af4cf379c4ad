//! Groups a batch that has all rows of its groups, if it is sorted by the whole key. That takes no table: a group begins
//! wherever a row differs from the one before.

use arrow::buffer::BooleanBuffer;
use baton_columns::{Batch, Int, Selection, simd, with_ints};
use baton_functions::Grouping;

use super::{AggregateSpec, call::Call, radix_partitions::Groups};
use crate::{Result, keys::Id, order::changes_if_sorted};

/// `values` are the keys, and then the arguments.
pub(super) fn group(spec: &AggregateSpec, values: &Batch) -> Result<Option<Groups>> {
    let (key, arguments) = values.columns().split_at(spec.aggregation.keys.len());
    let are_exact = spec.aggregation.keys.iter().all(|key| key.groups_exactly());
    let Some(begins) = are_exact.then(|| changes_if_sorted(key, values.rows())).flatten() else { return Ok(None) };
    let firsts = Selection::from_mask(&begins);
    let count = firsts.rows();
    let mut starts = with_ints!(firsts.positions(), |rows| simd::map(rows, |row| row.wide() as u32));
    starts.push(values.rows() as u32);
    let grouping = Grouping::Segments { starts, ids: running_count(&begins) };
    let mut calls = spec.calls(0);
    Call::update_all(&mut calls, &grouping, count, spec.arguments(arguments))?;
    Ok(Some(Groups { keys: key.iter().map(|column| column.take(&firsts)).collect(), calls, count }))
}

/// For each bit, how many are set up to and including it, less one.
fn running_count(bits: &BooleanBuffer) -> Vec<Id> {
    let mut counts = vec![0; bits.len().next_multiple_of(32)];
    let halves = bits.bit_chunks().iter_padded().flat_map(|word| [word as u32, (word >> 32) as u32]);
    let words: Vec<u32> = halves.collect();
    simd::vectorised(
        #[inline(always)]
        |_| {
            let mut before = Id::MAX;
            for (counts, &word) in counts.as_chunks_mut::<32>().0.iter_mut().zip(&words) {
                *counts = std::array::from_fn(|at| before.wrapping_add((word & (u32::MAX >> (31 - at))).count_ones()));
                before = before.wrapping_add(word.count_ones());
            }
        },
    );
    counts.truncate(bits.len());
    counts
}
