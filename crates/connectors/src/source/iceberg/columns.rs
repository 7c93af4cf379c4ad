//! An Iceberg table's types and values, as a plan has them.

use std::{collections::BTreeSet, sync::Arc};

use arrow::datatypes::{DataType, Decimal128Type, DecimalType, Field, TimeUnit};
use chrono::DateTime;
use iceberg::spec::{Literal, MappedField, NestedField, PrimitiveLiteral, PrimitiveType, TableMetadata, Type};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};

use super::manifest::Raw;
use crate::{mapping::StoredColumn, source::parse_constant};

/// A value of the type `meant`, as [`parse_constant`] reads it. There is none for bytes that are no text, or beyond the
/// year 262,000.
pub(super) fn text(value: &Raw, meant: &Type) -> Option<String> {
    use PrimitiveType::*;
    const DAY_MICROSECONDS: i128 = 86_400_000_000;
    let time = |microseconds: i128| Some(DateTime::from_timestamp_micros(microseconds.try_into().ok()?)?.naive_utc());
    let meant = meant.as_primitive_type()?;
    let text = match (meant, value) {
        (Boolean, Raw::Boolean(value)) => value.to_string(),
        (Int | Long | Time | TimestampNs | TimestamptzNs, Raw::Number(number)) => number.to_string(),
        (Float | Double, Raw::Float(bits)) => f64::from_bits(*bits).to_string(),
        (Decimal { scale, .. }, Raw::Number(units)) => Decimal128Type::format_decimal(*units, 38, *scale as i8),
        (Date, Raw::Days(days)) => time(i128::from(*days) * DAY_MICROSECONDS)?.date().to_string(),
        (Date, Raw::Number(days)) => time(days.checked_mul(DAY_MICROSECONDS)?)?.date().to_string(),
        (Timestamp, Raw::Days(days)) => time(i128::from(*days) * DAY_MICROSECONDS)?.to_string(),
        (TimestampNs, Raw::Days(days)) => (i128::from(*days) * DAY_MICROSECONDS * 1000).to_string(),
        (Timestamp | Timestamptz, Raw::Number(ticks)) => time(*ticks)?.to_string(),
        (String | Binary, Raw::Bytes(bytes)) => str::from_utf8(bytes).ok()?.into(),
        (Uuid, Raw::Bytes(bytes)) => apache_avro::Uuid::from_slice(bytes).ok()?.to_string(),
        (Fixed(_), Raw::Bytes(bytes)) => percent_encode(bytes, NON_ALPHANUMERIC).to_string(),
        _ => return None,
    };
    parse_constant(&text, &baton_types::in_plan(&leaf(meant))).map(|_| text)
}

fn default(value: &Literal, meant: &Type) -> Option<String> {
    use PrimitiveLiteral::*;
    let value = match value.as_primitive_literal()? {
        Boolean(value) => Raw::Boolean(value),
        Int(number) => Raw::Number(number.into()),
        Long(number) => Raw::Number(number.into()),
        Int128(units) => Raw::Number(units),
        Float(number) => Raw::Float(f64::from(number.0).to_bits()),
        Double(number) => Raw::Float(number.0.to_bits()),
        String(text) => Raw::Bytes(text.into()),
        Binary(bytes) => Raw::Bytes(bytes),
        UInt128(uuid) => Raw::Bytes(uuid.to_be_bytes().into()),
        AboveMax | BelowMin => return None,
    };
    text(&value, meant)
}

/// Every name that a field has had, and whether that leaves a doubt: it has had several, or another has had one of them too.
fn names_so_far(table: &TableMetadata, id: i32) -> (Vec<String>, bool) {
    let names = BTreeSet::from_iter(table.schemas_iter().filter_map(|it| Some(&it.field_by_id(id)?.name)));
    let paths = paths_so_far(table, id);
    let mut owners = paths.iter().flat_map(|path| table.schemas_iter().filter_map(|it| it.field_id_by_name(path)));
    let is_ambiguous = names.len() > 1 || owners.any(|owner| owner != id);
    (names.into_iter().cloned().collect(), is_ambiguous)
}

/// Whether another field has had its name in other capitals.
fn has_namesake(table: &TableMetadata, id: i32) -> bool {
    paths_so_far(table, id).into_iter().any(|path| {
        let without = table.schemas_iter().filter(|it| it.field_id_by_name(path).is_none());
        without.filter_map(|it| it.field_by_name_case_insensitive(path)).any(|other| other.id != id)
    })
}

fn paths_so_far(table: &TableMetadata, id: i32) -> BTreeSet<&str> {
    table.schemas_iter().filter_map(|it| it.name_by_field_id(id)).collect()
}

/// A column, and how the files name it. `siblings` is its level of the table's name mapping, for files that have no ids.
pub(super) fn column(
    field: &NestedField,
    siblings: Option<Vec<&MappedField>>,
    table: &TableMetadata,
) -> Result<(Field, StoredColumn), String> {
    let mapped = siblings.map(|siblings| siblings.into_iter().find(|it| it.field_id() == Some(field.id)));
    let child = |child: &Arc<NestedField>| {
        column(child, mapped.map(|own| own.iter().flat_map(|it| it.fields()).map(|it| &**it).collect()), table)
    };
    // Writers name the parts of a list or a map as they like, and a plan has one name for each.
    let part = |name: &str, nested| {
        let (field, StoredColumn { children, .. }) = child(nested)?;
        Ok::<_, String>((
            field.with_name(name),
            StoredColumn { name: name.into(), children, ..StoredColumn::default() },
        ))
    };
    let (data_type, children) = match &*field.field_type {
        Type::Primitive(primitive) => (leaf(primitive), Vec::new()),
        Type::Struct(fields) if !fields.fields().is_empty() => {
            let (fields, stored): (Vec<_>, _) = fields.fields().iter().map(child).collect::<Result<_, _>>()?;
            (DataType::Struct(fields.into()), stored)
        }
        Type::List(list) => {
            let (item, stored) = part(Field::LIST_FIELD_DEFAULT_NAME, &list.element_field)?;
            (DataType::List(item.into()), vec![stored])
        }
        Type::Map(map) => {
            let (pair, children): (Vec<_>, _) =
                [part("key", &map.key_field)?, part("value", &map.value_field)?].into_iter().unzip();
            let stored = StoredColumn { name: "entries".into(), children, ..StoredColumn::default() };
            (DataType::Map(Field::new_struct("entries", pair, false).into(), false), vec![stored])
        }
        other => return Err(format!("its column `{}` has the type {other}, which is not supported", field.name)),
    };
    // A column that the mapping leaves out is in no file without ids, even if one has a dropped column of that name.
    let (mut aliases, is_ambiguous) = match mapped {
        Some(own) => (own.map_or(&[][..], |it| it.names()).to_vec(), false),
        None => names_so_far(table, field.id),
    };
    let name = aliases.iter().find(|it| **it == field.name).or(aliases.last()).filter(|_| !is_ambiguous);
    let name = name.cloned().unwrap_or_default();
    if !has_namesake(table, field.id) {
        aliases.retain(|alias| *alias != name);
    }
    let refusal = || format!("the default value of `{}` is of a kind that is not supported", field.name);
    let default = field.initial_default.as_ref().map(|it| default(it, &field.field_type).ok_or_else(refusal));
    let stored = StoredColumn { name, aliases, id: Some(field.id.into()), default: default.transpose()?, children };
    Ok((Field::new(&field.name, baton_types::in_plan(&data_type), true), stored))
}

fn leaf(primitive: &PrimitiveType) -> DataType {
    use PrimitiveType::*;
    match *primitive {
        Boolean => DataType::Boolean,
        Int => DataType::Int32,
        Long => DataType::Int64,
        Float => DataType::Float32,
        Double => DataType::Float64,
        Decimal { precision, scale } => {
            DataType::Decimal128(precision.clamp(1, 38) as u8, scale.min(precision).min(38) as i8)
        }
        Date => DataType::Date32,
        Time => DataType::Time64(TimeUnit::Microsecond),
        Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        TimestampNs => DataType::Timestamp(TimeUnit::Nanosecond, None),
        TimestamptzNs => DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into())),
        String | Uuid => DataType::Utf8,
        Fixed(bytes) => DataType::FixedSizeBinary(bytes.try_into().unwrap_or(i32::MAX)),
        Binary => DataType::Binary,
    }
}
