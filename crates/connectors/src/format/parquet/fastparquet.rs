//! What fastparquet leaves out of Parquet's types. It writes no Arrow schema, so only pandas' notes in the footer tell a
//! timestamp's zone, or that a time of day is really a duration.

use arrow::{
    array::{ArrayRef, Int64Array},
    compute::{cast, kernels::cmp::eq, nullif},
    datatypes::{DataType, Field, Schema, TimeUnit},
    error::ArrowError,
};
use parquet::file::metadata::FileMetaData;
use serde::Deserialize;

#[derive(Deserialize)]
struct Notes {
    columns: Vec<Column>,
}

#[derive(Deserialize)]
struct Column {
    name: Option<String>,
    /// Such as `datetime64[us, Europe/Berlin]`.
    numpy_type: String,
    metadata: Option<Zone>,
}

#[derive(Deserialize)]
struct Zone {
    timezone: Option<String>,
}

pub(super) fn has_written(file: &FileMetaData) -> bool {
    file.created_by().is_some_and(|writer| writer.starts_with("fastparquet"))
}

/// The timestamps and durations of the data frame that it has written.
pub(super) fn written_schema(file: &FileMetaData) -> Option<Schema> {
    let notes = file.key_value_metadata().filter(|_| has_written(file))?.iter().find(|pair| pair.key == "pandas")?;
    let Notes { columns } = serde_json::from_str(notes.value.as_deref()?).ok()?;
    let field = |Column { name, numpy_type, metadata }| {
        let zone = metadata.and_then(|it| it.timezone).filter(|zone| baton_types::check_zone(zone).is_ok());
        let data_type = match numpy_type.split_once('[')? {
            ("timedelta64", _) => DataType::Duration(TimeUnit::Microsecond),
            ("datetime64", unit) => {
                let unit = if unit.starts_with("ns") { TimeUnit::Nanosecond } else { TimeUnit::Microsecond };
                DataType::Timestamp(unit, zone.map(Into::into))
            }
            _ => return None,
        };
        Some(Field::new(name?, data_type, true))
    };
    Some(Schema::new(Vec::from_iter(columns.into_iter().filter_map(field))))
}

/// In a column that allows no NULL, it writes pandas' missing time as the least integer.
pub(super) fn with_nulls(array: ArrayRef) -> Result<ArrayRef, ArrowError> {
    if !matches!(array.data_type(), DataType::Timestamp(..) | DataType::Duration(_)) {
        return Ok(array);
    }
    nullif(&array, &eq(&cast(&array, &DataType::Int64)?, &Int64Array::new_scalar(i64::MIN))?)
}
