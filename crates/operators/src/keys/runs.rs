//! Stretches of neighbouring rows with one key, as in a clustered table or after a join that repeats its left rows.

use baton_columns::{Column, Ints, Values, simd};

/// Runs pay only if they have this many rows on average.
const ROWS_PER_RUN: usize = 3;
/// So many rows are looked at first, which is all that a key without runs costs.
const SAMPLE_ROWS: usize = 128;

/// The first row of each run, if the key has long enough runs. Two neighbouring runs may have the same key.
pub(crate) fn run_starts(key: &[Column], rows: usize) -> Option<Vec<u32>> {
    let (mut slots, mut bitmaps) = (Vec::new(), Vec::new());
    match super::shared_selection(key) {
        // A join that repeats rows lists each one's copies together, and then no column need be read.
        Some(selection) if !selection.is_filter() && starts_with_runs(selection.positions()) => {
            slots.push(selection.positions())
        }
        _ => {
            for column in key {
                match column.values() {
                    Values::Int(own) | Values::Dictionary(own, _) => slots.push(own),
                    Values::Bool(own) => bitmaps.push(own),
                    _ => return None,
                }
                bitmaps.extend(column.nulls().map(|nulls| nulls.inner()));
            }
        }
    }
    let changes = |rows: usize| {
        let of_bitmaps = bitmaps.iter().map(|bits| &bits.slice(1, rows - 1) ^ &bits.slice(0, rows - 1));
        let all = slots.iter().map(|slots| slots.changes(rows)).chain(of_bitmaps).reduce(|a, b| &a | &b)?;
        ((simd::count_set(&all) + 1) * ROWS_PER_RUN <= rows).then_some(all)
    };
    changes(rows.min(SAMPLE_ROWS))?;
    Some([0].into_iter().chain(changes(rows)?.set_indices_u32().map(|row| row + 1)).collect())
}

fn starts_with_runs(slots: &Ints) -> bool {
    let rows = slots.len().min(SAMPLE_ROWS);
    (slots.changes(rows).count_set_bits() + 1) * ROWS_PER_RUN <= rows
}
