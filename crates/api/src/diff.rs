//! The rows in which two tables differ, by key.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, StringArray, UInt64Array},
    compute::{cast, take_record_batch},
    datatypes::{DataType, Float64Type},
    error::ArrowError,
    row::{Row, RowConverter, Rows, SortField},
};
use baton_plan::has_floats;
use baton_types::{Style, formatter};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, Value, to_raw_value};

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
    let keys = encode(tables, key).map_err(unreadable)?;
    let values = encode(tables, &common).map_err(unreadable)?;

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

/// Some columns of both tables, in a form that can be compared. Values that SQL calls equal have the same form.
fn encode(tables: [&RecordBatch; 2], columns: &[String]) -> Result<[Rows; 2], ArrowError> {
    let (mut first, mut second) = (Vec::new(), Vec::new());
    for name in columns {
        let [one, other] = tables.map(|rows| &rows[name]);
        let hides_floats = one.data_type().is_nested() && has_floats(one.data_type());
        let prepare = if one.data_type() == other.data_type() && !hides_floats { canonical } else { as_texts };
        first.push(prepare(one)?);
        second.push(prepare(other)?);
    }
    let converter = RowConverter::new(first.iter().map(|column| SortField::new(column.data_type().clone())).collect())?;
    Ok([converter.convert_columns(&first)?, converter.convert_columns(&second)?])
}

fn as_texts(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    Ok(Arc::new(StringArray::from_iter(untyped(column)?.iter().map(|it| (!it.is_null()).then(|| it.to_string())))))
}

/// The values without what only their type decides: zeros at the end of a fraction, a zone, or the order of fields.
fn untyped(column: &ArrayRef) -> Result<Vec<Value>, ArrowError> {
    let each = |value: &dyn Fn(usize) -> Value| {
        let nulls = column.logical_nulls();
        let is_null = |row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
        Ok((0..column.len()).map(|row| if is_null(row) { Value::Null } else { value(row) }).collect())
    };
    let lists = |offsets: &[i32], items: Vec<Value>| {
        each(&|row| items[offsets[row] as usize..offsets[row + 1] as usize].into())
    };
    let texts = |values: &ArrayRef, tidy: fn(&str) -> &str| {
        let shown = formatter(values, Style::Iso)?;
        each(&|row| tidy(&shown.value(row).to_string()).into())
    };
    match column.data_type() {
        DataType::List(_) => lists(column.as_list::<i32>().value_offsets(), untyped(column.as_list::<i32>().values())?),
        DataType::Map(..) => {
            lists(column.as_map().value_offsets(), untyped(&(Arc::new(column.as_map().entries().clone()) as _))?)
        }
        DataType::Struct(fields) => {
            let children = column.as_struct().columns().iter().map(untyped).collect::<Result<Vec<_>, _>>()?;
            let named = BTreeMap::from_iter(fields.iter().map(|field| field.name()).zip(children));
            each(&|row| named.iter().map(|(&name, values)| (name, values[row].clone())).collect())
        }
        float if float.is_floating() => {
            let floats = canonical(column)?;
            each(&|row| match floats.as_primitive::<Float64Type>().value(row) {
                whole if whole.fract() == 0.0 => format!("{whole:.0}").into(),
                other => other.to_string().into(),
            })
        }
        decimal if decimal.is_decimal() => {
            texts(column, |it| if it.contains('.') { it.trim_end_matches('0').trim_end_matches('.') } else { it })
        }
        DataType::Timestamp(unit, Some(_)) => {
            texts(&cast(column, &DataType::Timestamp(*unit, Some("UTC".into())))?, |it| it)
        }
        DataType::Timestamp(_, None) => texts(column, |it| it.trim_end_matches("T00:00:00")),
        _ => texts(column, |it| it),
    }
}

fn key_of(row: &RawValue, key: &[String]) -> Box<RawValue> {
    let values: BTreeMap<String, &RawValue> = serde_json::from_str(row.get()).expect("a row is an object");
    match key {
        [only] => values[only].to_owned(),
        _ => to_raw_value(&Vec::from_iter(key.iter().map(|column| values[column]))).expect("they are JSON"),
    }
}
