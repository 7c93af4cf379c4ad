//! An Iceberg table's types and values, as a plan has them.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, TimeUnit};
use iceberg::spec::{Literal, MappedField, NestedField, PrimitiveType, Type};
use serde_json::Value;

use crate::{mapping::StoredColumn, source::delta::parse_partition};

/// A column, and how the files name it. `mapped` is the table's name mapping, for files that have no ids.
pub(super) fn column(column: &NestedField, mapped: Option<Vec<&MappedField>>) -> Result<(Field, StoredColumn), String> {
    let (field, mut stored) = field(column, mapped)?;
    let refusal = || format!("the default value of `{}` is of a kind that is not supported", column.name);
    stored.default = column
        .initial_default
        .as_ref()
        .map(|it| text(it, &column.field_type, field.data_type()).ok_or_else(refusal))
        .transpose()?;
    Ok((field, stored))
}

/// A value as a manifest keeps a partition's, if it can be kept so. It was written as `own`, and is read as `wanted`.
pub(super) fn text(value: &Literal, own: &Type, wanted: &DataType) -> Option<String> {
    use PrimitiveType::*;
    let text = match (own.as_primitive_type()?, value.clone().try_into_json(own).ok()?) {
        (Boolean | Int | Long | Float | Double, value @ (Value::Bool(_) | Value::Number(_))) => value.to_string(),
        (Decimal { .. } | Date | String | Uuid, Value::String(text)) => text,
        (Timestamp | Timestamptz, Value::String(text)) => text.trim_end_matches("+00:00").replace('T', " "),
        _ => return None,
    };
    parse_partition(&text, wanted).filter(|parsed| parsed.is_valid(0) && parsed.data_type() == wanted).map(|_| text)
}

fn field(field: &NestedField, siblings: Option<Vec<&MappedField>>) -> Result<(Field, StoredColumn), String> {
    let mapped = siblings.map(|siblings| siblings.into_iter().find(|it| it.field_id() == Some(field.id)));
    let child = |child: &Arc<NestedField>| match child.initial_default {
        Some(_) => Err(format!("the nested field `{}` has a default value, which is not supported", child.name)),
        None => self::field(child, mapped.map(|own| own.iter().flat_map(|it| it.fields()).map(|it| &**it).collect())),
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
    let mut aliases = mapped.map_or(vec![field.name.clone()], |own| own.map_or(&[][..], |it| it.names()).to_vec());
    let name = aliases.pop().unwrap_or_default();
    let stored = StoredColumn { name, aliases, id: Some(field.id.into()), default: None, children };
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
