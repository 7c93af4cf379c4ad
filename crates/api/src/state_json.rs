//! A version of the loop state as JSON.

use std::sync::Arc;

use arrow::{
    array::{Array, AsArray, RecordBatch},
    compute::cast,
    datatypes::{DataType, FieldRef, Float64Type},
    error::ArrowError,
    ipc::reader::StreamReader,
    json::writer::{Encoder, EncoderFactory, EncoderOptions, JsonArray, NullableEncoder, WriterBuilder, make_encoder},
    util::display::ArrayFormatter,
};
use baton_protocol::view::SavedVersion;
use baton_types::{Style, formatter};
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

/// A line for each row.
pub(crate) fn json_lines(rows: &RecordBatch) -> Result<Vec<u8>, ArrowError> {
    let builder = WriterBuilder::new().with_explicit_nulls(true).with_encoder_factory(Arc::new(Exact));
    let mut writer = builder.build::<_, arrow::json::writer::LineDelimited>(Vec::new());
    writer.write(rows)?;
    writer.finish()?;
    Ok(writer.into_inner())
}

/// A list of objects.
pub(crate) fn rows_json(
    batches: impl IntoIterator<Item = Result<RecordBatch, ArrowError>>,
) -> Result<String, ArrowError> {
    let builder = WriterBuilder::new().with_explicit_nulls(true).with_encoder_factory(Arc::new(Exact));
    let mut writer = builder.build::<_, JsonArray>(Vec::new());
    for batch in batches {
        writer.write(&batch?)?;
    }
    writer.finish()?;
    String::from_utf8(writer.into_inner()).map_err(|error| ArrowError::JsonError(error.to_string()))
}

/// Encodes the types for which Arrow's own encoder gives another value, an error or a panic.
#[derive(Debug)]
struct Exact;

impl EncoderFactory for Exact {
    fn make_default_encoder<'a>(
        &self,
        _field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let encoder: Box<dyn Encoder> = match array.data_type() {
            float if float.is_floating() => {
                let doubles = cast(array, &DataType::Float64)?.as_primitive::<Float64Type>().values().to_vec();
                Box::new(Floats(doubles, formatter(array, Style::Iso)?))
            }
            temporal if temporal.is_temporal() => Box::new(Texts(formatter(array, Style::Iso)?)),
            DataType::Map(entries, _) => {
                let map = array.as_map();
                let (keys, values) =
                    (formatter(map.keys(), Style::Iso)?, make_encoder(entries, map.values(), options)?);
                Box::new(Maps { offsets: map.value_offsets(), keys: Texts(keys), values })
            }
            _ => return Ok(None),
        };
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}

struct Texts<'a>(ArrayFormatter<'a>);

impl Encoder for Texts<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.extend_from_slice(json!(self.0.value(row).to_string()).to_string().as_bytes());
    }
}

/// Objects. Their keys must be text, whatever the type of the map's keys is.
struct Maps<'a> {
    offsets: &'a [i32],
    keys: Texts<'a>,
    values: NullableEncoder<'a>,
}

impl Encoder for Maps<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.push(b'{');
        for (place, entry) in (self.offsets[row] as usize..self.offsets[row + 1] as usize).enumerate() {
            out.extend((place > 0).then_some(b','));
            self.keys.encode(entry, out);
            out.push(b':');
            if self.values.is_null(entry) { out.extend_from_slice(b"null") } else { self.values.encode(entry, out) }
        }
        out.push(b'}');
    }
}

/// JSON has no NaN and no infinity. Arrow would write them as `null`, which is another value, so we write text.
/// Other values have the digits that a table shows.
struct Floats<'a>(Vec<f64>, ArrayFormatter<'a>);

impl Encoder for Floats<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        match self.0[row] {
            f64::INFINITY => out.extend(br#""Infinity""#),
            f64::NEG_INFINITY => out.extend(br#""-Infinity""#),
            number if number.is_nan() => out.extend(br#""NaN""#),
            _ => out.extend(self.1.value(row).to_string().bytes()),
        }
    }
}

#[cfg(test)]
mod tests {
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
