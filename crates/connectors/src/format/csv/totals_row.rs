//! The fields of a row of totals, on their way to whoever knows the workflow. A doubt quotes them, so no run stores them.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, FieldRef, Schema};
use baton_types::{Doubt, TotalsRow};

use super::{sheet::Sheet, values::Builder};
use crate::InputSpec;

/// Of the names and texts of one row. This bounds the size of a snapshot.
const MOST_ROW_BYTES: usize = 8 << 10;

/// By column, the plain form of each field that is known. An empty one is NULL.
pub(super) type Fields = BTreeMap<String, String>;

/// From the `texts` that are known of the sheet's columns.
pub(super) fn fields(sheet: &Sheet, spec: &InputSpec, schema: &Schema, texts: &[Option<String>]) -> Fields {
    let positions = BTreeMap::from_iter(sheet.names().into_iter().zip(0..));
    let plain = |field: &FieldRef| {
        let (name, declared) = (field.name(), spec.declared(field.name()));
        // A partition's folder takes the place of the column.
        (!sheet.records.text.file.path.contains(&format!("{name}="))).then_some(())?;
        let text = positions.get(name.as_str()).map_or(Some(""), |&at: &usize| texts.get(at)?.as_deref())?;
        let text = match declared.unwrap_or(field.data_type()) {
            data_type if text.is_empty() || *data_type == DataType::Utf8 => text.into(),
            data_type => sheet.notation.plain(text, data_type, declared.is_some())?.to_string(),
        };
        Some((name.clone(), text))
    };
    let mut bytes = 0;
    let fits = |(name, text): &(String, String)| {
        bytes += name.len() + text.len();
        bytes <= MOST_ROW_BYTES
    };
    schema.fields().iter().filter_map(plain).take_while(fits).collect()
}

/// The row that a doubt about totals quotes, in the types of this `schema`.
pub fn totals_row(doubt: &Doubt, schema: &Schema) -> Option<TotalsRow> {
    let (label, fields) = doubt.quoted.as_ref()?;
    Some(typed(&doubt.column, label, &serde_json::from_str(fields).unwrap_or_default(), schema))
}

pub(super) fn typed(column: &str, label: &str, fields: &Fields, schema: &Schema) -> TotalsRow {
    let value = |(at, field): (usize, &FieldRef)| {
        let text = fields.get(field.name()).map(String::as_str).or((field.name() == column).then_some(label))?;
        let mut builder = Builder::new(field.data_type());
        builder.push(text).map(|()| (at, builder.finish()))
    };
    TotalsRow { label: label.into(), values: schema.fields().iter().enumerate().filter_map(value).collect() }
}
