//! The rows in which two tables differ, by key.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch, StringArray, UInt64Array},
    compute::take_record_batch,
    error::ArrowError,
    row::{Row, RowConverter, Rows, SortField},
};
use baton_types::{Style, formatter};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use crate::{review::canonical, row_objects};

/// How the row with one key differs.
#[derive(Serialize, Deserialize)]
pub struct Difference {
    /// `entered`, `left` or `changed`.
    pub change: String,
    /// The key's value, or a list of them if it has several columns.
    pub key: Box<RawValue>,
    /// The row in the first table, as an object.
    pub before: Option<Box<RawValue>>,
    /// The row in the second.
    pub after: Option<Box<RawValue>>,
}

/// In the order of the keys. Only the columns that both tables have are compared. Each table comes with what to call it.
pub fn diff(tables: [(&str, &RecordBatch); 2], key: &[String]) -> Result<Vec<Difference>, String> {
    let (names, tables) = (tables.map(|(name, _)| name), tables.map(|(_, rows)| rows));
    let columns =
        tables.map(|rows| Vec::from_iter(rows.schema_ref().fields().iter().map(|field| field.name().clone())));
    for (name, columns) in names.iter().zip(&columns) {
        if key.is_empty() || key.iter().any(|column| !columns.contains(column)) {
            return Err(format!(
                "the key `{}` is not among the columns of {name}: {}",
                key.join(", "),
                columns.join(", ")
            ));
        }
    }
    let common = Vec::from_iter(columns[0].iter().filter(|column| columns[1].contains(column)).cloned());
    let unreadable = |error: ArrowError| format!("these rows cannot be compared: {error}");
    let keys = encode(tables, key, canonical).map_err(unreadable)?;
    let values = encode(tables, &common, |column| Ok(column.clone())).map_err(unreadable)?;

    let mut pairs = BTreeMap::<Row, [Option<usize>; 2]>::new();
    for side in [0, 1] {
        for (row, value) in keys[side].iter().enumerate() {
            if pairs.entry(value).or_default()[side].replace(row).is_some() {
                let repeated = key_of(&row_objects(&tables[side].slice(row, 1)).map_err(unreadable)?[0], key);
                return Err(format!("the key {repeated} repeats in {}; give more columns as the key", names[side]));
            }
        }
    }
    pairs.retain(|_, [before, after]| before.zip(*after).is_none_or(|(a, b)| values[0].row(a) != values[1].row(b)));
    let objects = |side: usize| {
        let rows = UInt64Array::from_iter_values(pairs.values().filter_map(|pair| Some(pair[side]? as u64)));
        take_record_batch(tables[side], &rows)
            .and_then(|rows| row_objects(&rows))
            .map(Vec::into_iter)
            .map_err(unreadable)
    };
    let (mut earlier, mut later) = (objects(0)?, objects(1)?);
    let difference = |[before, after]: [Option<usize>; 2]| {
        let (before, after) = (before.and_then(|_| earlier.next()), after.and_then(|_| later.next()));
        let (change, row) = match (&before, &after) {
            (Some(row), Some(_)) => ("changed", row),
            (Some(row), None) => ("left", row),
            (None, row) => ("entered", row.as_ref()?),
        };
        Some(Difference { change: change.into(), key: key_of(row, key), before, after })
    };
    Ok(pairs.into_values().filter_map(difference).collect())
}

/// Some columns of both tables, in a form that can be compared. One that has two types is compared as it is shown.
fn encode(
    tables: [&RecordBatch; 2],
    columns: &[String],
    prepare: fn(&ArrayRef) -> Result<ArrayRef, ArrowError>,
) -> Result<[Rows; 2], ArrowError> {
    let (mut first, mut second) = (Vec::new(), Vec::new());
    for name in columns {
        let [one, other] = tables.map(|rows| &rows[name]);
        let prepare = if one.data_type() == other.data_type() { prepare } else { as_shown };
        first.push(prepare(one)?);
        second.push(prepare(other)?);
    }
    let converter = RowConverter::new(first.iter().map(|column| SortField::new(column.data_type().clone())).collect())?;
    Ok([converter.convert_columns(&first)?, converter.convert_columns(&second)?])
}

/// A number is shown without zeros at the end of its fraction, so that 7 and 7.0 are one value.
fn as_shown(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let shown = formatter(column, Style::Iso)?;
    let text = |row| match shown.value(row).to_string() {
        text if column.data_type().is_numeric() && text.contains('.') && !text.contains('e') => {
            text.trim_end_matches('0').trim_end_matches('.').to_owned()
        }
        text => text,
    };
    Ok(Arc::new(StringArray::from_iter((0..column.len()).map(|row| column.is_valid(row).then(|| text(row))))))
}

fn key_of(row: &RawValue, key: &[String]) -> Box<RawValue> {
    let values: BTreeMap<String, &RawValue> = serde_json::from_str(row.get()).expect("a row is an object");
    match key {
        [only] => values[only].to_owned(),
        _ => to_raw_value(&Vec::from_iter(key.iter().map(|column| values[column]))).expect("they are JSON"),
    }
}
