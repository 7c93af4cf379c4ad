//! A version of the loop state as JSON.

use arrow::{array::RecordBatch, error::ArrowError, ipc::reader::StreamReader};
use baton_protocol::view::SavedVersion;
use baton_types::rows_json;
use serde_json::{json, value::RawValue};

/// `{"version":7,"tables":{"thresholds":[{"region":0,"cutoff":512}]}}`, on one line.
pub fn state_json(saved: &SavedVersion) -> Result<String, ArrowError> {
    let mut tables = Vec::new();
    for table in &saved.state {
        tables.push(format!("{}:{}", json!(table.name), rows_json(StreamReader::try_new(&table.arrow[..], None)?)?));
    }
    Ok(format!(r#"{{"version":{},"tables":{{{}}}}}"#, saved.version, tables.join(",")))
}

/// An object for each row.
pub fn row_objects(rows: &RecordBatch) -> Result<Vec<Box<RawValue>>, ArrowError> {
    serde_json::from_str(&rows_json([Ok(rows.clone())])?).map_err(|error| ArrowError::JsonError(error.to_string()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{
        array::{ArrayRef, Float64Array},
        ipc::writer::StreamWriter,
    };
    use baton_protocol::view::NamedTable;

    use super::*;

    fn table(name: &str, values: Vec<Option<f64>>) -> NamedTable {
        let column: ArrayRef = Arc::new(Float64Array::from(values));
        let batch = RecordBatch::try_from_iter([("x", column)]).unwrap();
        let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
        writer.write(&batch).unwrap();
        NamedTable { name: name.into(), arrow: writer.into_inner().unwrap().into() }
    }

    #[test]
    fn keeps_nulls_non_finite_numbers_and_empty_tables() {
        let state = vec![table("a", vec![Some(0.1), None, Some(f64::NAN), Some(-f64::INFINITY)]), table("b", vec![])];
        assert_eq!(
            state_json(&SavedVersion { version: 7, state, sinks: vec![] }).unwrap(),
            r#"{"version":7,"tables":{"a":[{"x":0.1},{"x":null},{"x":"NaN"},{"x":"-Infinity"}],"b":[]}}"#
        );
    }
}
