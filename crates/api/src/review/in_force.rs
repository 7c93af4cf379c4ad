//! The part of a state table that bears on some rows of a sink.
//!
//! A state table declares no key. We take as its key the fewest leading columns that tell its rows apart, and match
//! only on those: a `cutoff` in the sink may be another number than the `cutoff` in the state, but a `region` is a
//! region.

use std::collections::BTreeSet;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, UInt64Array},
    compute::{cast, filter_record_batch, partition, take_record_batch},
    datatypes::{DataType, Int64Type},
    error::ArrowError,
    row::{RowConverter, SortField},
};
use baton_protocol::review::{InForce, Sink, StateTable};

use super::{MAX_ROWS, equality::comparable, rows::stretch};

pub fn in_force(
    table: &StateTable,
    state: &RecordBatch,
    sink: &Sink,
    found: &RecordBatch,
) -> Result<InForce, ArrowError> {
    let (rows, matched_by, hits) = if table.is_rule_set {
        let lists = sink.rules_hit.iter().filter(|(_, rule_set)| *rule_set == table.name);
        let lists: Vec<_> = lists.filter_map(|(column, _)| found.column_by_name(column)).collect();
        let (rows, hits) = hits_first(state, &lists)?;
        (rows, Vec::new(), (!lists.is_empty()).then_some(hits))
    } else {
        let (rows, matched_by) = matching(state, found)?;
        (rows, matched_by, None)
    };
    Ok(InForce { name: table.name.clone(), matched_by, hits, table: stretch(&rows, 0, MAX_ROWS)? })
}

/// The rules, with those first whose ids are in the lists; and how many those are.
fn hits_first(rules: &RecordBatch, lists: &[&ArrayRef]) -> Result<(RecordBatch, usize), ArrowError> {
    let as_ids =
        |array: &dyn Array| Ok::<_, ArrowError>(cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().clone());
    let mut hit = BTreeSet::new();
    for list in lists.iter().filter_map(|lists| lists.as_list_opt::<i32>()).flat_map(|lists| lists.iter().flatten()) {
        hit.extend(as_ids(&list)?.iter().flatten());
    }
    let ids = as_ids(rules.column(rules.schema_ref().index_of("rule_id")?))?;
    let (hits, others): (Vec<u64>, Vec<u64>) =
        (0..ids.len() as u64).partition(|&rule| hit.contains(&ids.value(rule as usize)));
    let count = hits.len();
    Ok((take_record_batch(rules, &UInt64Array::from([hits, others].concat()))?, count))
}

/// The rows that agree with one of `found` in the key columns that both have; and those columns.
fn matching(state: &RecordBatch, found: &RecordBatch) -> Result<(RecordBatch, Vec<String>), ArrowError> {
    let (mut names, mut ours, mut theirs) = (Vec::new(), Vec::new(), Vec::new());
    // A value that the common type cannot hold equals none on the other side, not even a NULL.
    let (mut ours_fit, mut theirs_fit) = (vec![true; state.num_rows()], vec![true; found.num_rows()]);
    let note_misfits = |fits: &mut [bool], before: &ArrayRef, after: &ArrayRef| {
        (0..fits.len()).for_each(|row| fits[row] &= after.is_valid(row) || before.is_null(row));
    };
    for (field, column) in state.schema_ref().fields().iter().zip(state.columns()).take(key_length(state)?) {
        let Some(other) = found.column_by_name(field.name()) else { continue };
        let Some([our, their]) = comparable(column, other) else { continue };
        note_misfits(&mut ours_fit, column, &our);
        note_misfits(&mut theirs_fit, other, &their);
        names.push(field.name().clone());
        ours.push(our);
        theirs.push(their);
    }
    if names.is_empty() {
        return Ok((state.clone(), names));
    }
    let converter = RowConverter::new(ours.iter().map(|column| SortField::new(column.data_type().clone())).collect())?;
    let (ours, theirs) = (converter.convert_columns(&ours)?, converter.convert_columns(&theirs)?);
    let wanted: BTreeSet<_> = theirs.iter().zip(theirs_fit).filter_map(|(row, fits)| fits.then_some(row)).collect();
    let matches = ours.iter().zip(ours_fit).map(|(row, fits)| fits && wanted.contains(&row));
    let matches = BooleanArray::from(Vec::from_iter(matches));
    Ok((filter_record_batch(state, &matches)?, names))
}

/// A state table is sorted by all its columns, so rows that agree in the first ones are next to each other.
fn key_length(state: &RecordBatch) -> Result<usize, ArrowError> {
    for length in 0..state.num_columns() {
        let distinct = if length == 0 { 1 } else { partition(&state.columns()[..length])?.len() };
        if distinct >= state.num_rows() {
            return Ok(length);
        }
    }
    Ok(state.num_columns())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int32Array, Int64Array};

    use super::*;

    #[test]
    fn only_key_columns_are_matched() {
        let wide = |values: &[i64]| Arc::new(Int64Array::from(values.to_vec())) as ArrayRef;
        let columns = [("region", wide(&[1, 1, 2])), ("band", wide(&[1, 2, 1])), ("cutoff", wide(&[400, 410, 420]))];
        let state = RecordBatch::try_from_iter(columns).unwrap();
        let region = Arc::new(Int32Array::from(vec![1])) as ArrayRef;
        let found = RecordBatch::try_from_iter([("cutoff", wide(&[420])), ("region", region)]).unwrap();
        assert_eq!(matching(&state, &found).unwrap(), (state.slice(0, 2), vec!["region".to_owned()]));
        assert_eq!(matching(&state.slice(2, 1), &found).unwrap(), (state.slice(2, 1), vec![]));
    }
}
