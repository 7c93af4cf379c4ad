//! Stretches of neighbouring rows with one key, as in a clustered table or after a join that repeats its left rows.

use baton_columns::{Column, Ints, simd};

/// Runs pay only if they have this many rows on average.
const ROWS_PER_RUN: usize = 3;
/// The same for a key with so few possible values that its [codes](super::Codes) are quick.
const ROWS_PER_RUN_OF_FEW: usize = 12;
const FEW_VALUES: u64 = 1024;
/// So many rows are looked at first, which is all that a key without runs costs.
const SAMPLE_ROWS: usize = 128;

/// The first row of each run, if the key has long enough runs. Two neighbouring runs may have the same key.
pub(crate) fn run_starts(key: &[Column], rows: usize) -> Option<Vec<u32>> {
    let (mut slots, mut bitmaps) = (Vec::new(), Vec::new());
    match super::shared_selection(key) {
        // A join that repeats rows lists each one's copies together, and then no column need be read.
        Some(selection) if !selection.is_filter() && starts_with_runs(selection.positions()) => slots.push(selection),
        _ => {
            for column in key.iter().filter(|column| column.as_constant().is_none()) {
                match column.bools() {
                    Some(own) => bitmaps.push(own),
                    None => slots.push(column.as_positions()?),
                }
                bitmaps.extend(column.nulls().map(|nulls| nulls.inner()));
            }
        }
    }
    if bitmaps.is_empty()
        && let Some(all) = slots.iter().map(|slots| slots.long_runs()).collect::<Option<Vec<_>>>()
    {
        let mut starts = vec![0];
        all.iter().for_each(|bounds| starts.extend(&bounds[1..bounds.len() - 1]));
        starts.sort();
        starts.dedup();
        return Some(starts);
    }
    let span = |slots: &Ints| slots.max().abs_diff(slots.min()).saturating_add(1);
    let values = slots.iter().map(|slots| span(slots.positions())).fold(1, u64::saturating_mul);
    let has_few = values <= FEW_VALUES.min((rows / ROWS_PER_RUN_OF_FEW) as u64);
    let changes = |rows: usize, least_rows: usize| {
        let of_bitmaps = bitmaps.iter().map(|bits| &bits.slice(1, rows - 1) ^ &bits.slice(0, rows - 1));
        let all = slots.iter().map(|slots| slots.positions().changes(rows)).chain(of_bitmaps).reduce(|a, b| &a | &b)?;
        ((simd::count_set(&all) + 1) * least_rows <= rows).then_some(all)
    };
    changes(rows.min(SAMPLE_ROWS), ROWS_PER_RUN)?;
    let mut starts = simd::run_bounds(&changes(rows, if has_few { ROWS_PER_RUN_OF_FEW } else { ROWS_PER_RUN })?);
    starts.pop();
    Some(starts)
}

fn starts_with_runs(slots: &Ints) -> bool {
    let rows = slots.len().min(SAMPLE_ROWS);
    (slots.changes(rows).count_set_bits() + 1) * ROWS_PER_RUN <= rows
}
