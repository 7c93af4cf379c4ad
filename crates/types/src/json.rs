//! Rows as JSON. Receipts of topics have digests of it, so a value's form must not change.

use std::{io::Write, sync::Arc};

use arrow::{
    array::{Array, AsArray, RecordBatch},
    compute::cast,
    datatypes::{DataType, FieldRef, Float64Type},
    error::ArrowError,
    json::writer::{Encoder, EncoderFactory, EncoderOptions, JsonArray, NullableEncoder, WriterBuilder, make_encoder},
    util::display::ArrayFormatter,
};

use crate::{Style, formatter};

/// A line for each row.
pub fn json_lines(rows: &RecordBatch) -> Result<Vec<u8>, ArrowError> {
    let builder = WriterBuilder::new().with_explicit_nulls(true).with_encoder_factory(Arc::new(Exact));
    let mut writer = builder.build::<_, arrow::json::writer::LineDelimited>(Vec::new());
    writer.write(rows)?;
    writer.finish()?;
    Ok(writer.into_inner())
}

/// A list of objects.
pub fn rows_json(batches: impl IntoIterator<Item = Result<RecordBatch, ArrowError>>) -> Result<String, ArrowError> {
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
        serde_json::to_writer(out, &self.0.value(row).to_string()).expect("a vector takes any text");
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
            _ => write!(out, "{}", self.1.value(row)).expect("a float has a text"),
        }
    }
}
