//! The part of a state table that bears on some rows of a sink.
//!
//! Only the workflow's own joins say which those are, and never the names of columns. Without proof, all rows are given.

use std::collections::{BTreeMap, BTreeSet};

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, UInt64Array},
    compute::{cast, filter_record_batch, take_record_batch},
    datatypes::{DataType, Int64Type},
    error::ArrowError,
    row::{RowConverter, SortField},
};
use baton_plan::StateLink;
use baton_protocol::review::{InForce, StateTable};

use super::{MAX_ROWS, equality::comparable, rows::stretch};

pub fn in_force(
    table: &StateTable,
    state: &RecordBatch,
    links: &[StateLink],
    rules_hit: &[(String, String)],
    found: &RecordBatch,
) -> Result<InForce, ArrowError> {
    let (rows, matched_by, hits) = if table.is_rule_set {
        let lists = rules_hit.iter().filter(|(_, rule_set)| *rule_set == table.name);
        let lists: Vec<_> = lists.filter_map(|(column, _)| found.column_by_name(column)).collect();
        let (rows, hits) = hits_first(state, &lists)?;
        (rows, Vec::new(), (!lists.is_empty()).then_some(hits))
    } else {
        let (rows, matched_by) = matching(state, links, found)?;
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

/// The rows that agree with one of `found` in all links; and the columns of those links that it took to choose them.
fn matching(
    state: &RecordBatch,
    links: &[StateLink],
    found: &RecordBatch,
) -> Result<(RecordBatch, Vec<String>), ArrowError> {
    // Rows that agree in the links so far share a number. One that agrees with no row of `found` has none.
    let (mut ours, mut theirs) = (vec![Some(0); state.num_rows()], vec![Some(0); found.num_rows()]);
    let (mut names, mut left) = (Vec::new(), state.num_rows());
    for link in links {
        let (our, their) = (state.column(link.state.column), found.column(link.row.column));
        let values = comparable(our, &link.state.conversions).zip(comparable(their, &link.row.conversions));
        // An earlier release may have saved other types than the workflow gives now.
        let Some((our_values, their_values)) = values.filter(|(a, b)| a.data_type() == b.data_type()) else { continue };
        let Ok(converter) = RowConverter::new(vec![SortField::new(our_values.data_type().clone())]) else { continue };
        let keys = |groups: &[Option<usize>], column: &ArrayRef, values: ArrayRef| {
            let rows = converter.convert_columns(std::slice::from_ref(&values))?;
            // A value that the common type cannot hold equals none on the other side, not even a NULL.
            let fits = |row: usize| values.is_valid(row) || column.is_null(row);
            let key = |row: usize| Some((groups[row].filter(|_| fits(row))?, rows.row(row).owned()));
            Ok::<_, ArrowError>(Vec::from_iter((0..groups.len()).map(key)))
        };
        let (our_keys, their_keys) = (keys(&ours, our, our_values)?, keys(&theirs, their, their_values)?);
        let numbers = BTreeMap::from_iter(their_keys.iter().flatten().zip(0..));
        let number = |key: &Option<_>| numbers.get(key.as_ref()?).copied();
        (ours, theirs) = (our_keys.iter().map(number).collect(), their_keys.iter().map(number).collect());
        if std::mem::replace(&mut left, ours.iter().flatten().count()) > left {
            names.push(state.schema_ref().field(link.state.column).name().clone());
        }
    }
    names.dedup();
    let matches = BooleanArray::from(Vec::from_iter(ours.iter().map(Option::is_some)));
    Ok((filter_record_batch(state, &matches)?, names))
}
