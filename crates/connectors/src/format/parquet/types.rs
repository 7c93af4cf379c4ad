//! What a Parquet file's columns mean.
//!
//! Parquet's own types come first. They have no name for a time zone and no durations, so Arrow writers leave their
//! schema in the footer. From that schema we take what changes a value's meaning, and never how the writer happened to
//! lay it out in memory.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, IntervalUnit, Schema, TimeUnit};
use baton_types::{Unsupported, check_zone, decode_schema, in_plan, map_leaves};
use parquet::{
    arrow::{ARROW_SCHEMA_META_KEY, parquet_to_arrow_schema},
    basic::{ConvertedType, LogicalType, Type as Physical},
    errors::ParquetError,
    file::metadata::FileMetaData,
    schema::types::{ColumnDescriptor, SchemaDescriptor, Type, TypePtr},
};

use super::fastparquet;
use crate::{InputError, error::Result};

/// Of an interval, and of an INT96.
const PACKED_BYTES: i32 = 12;

/// A file's columns.
pub(super) struct Columns {
    /// With the types that the Parquet library is asked to decode.
    pub decoded: Schema,
    /// With a plan's types. [`convert`](super::values::convert) leads from the first to these.
    pub meant: Schema,
    /// The columns of types that no plan has, each with the error for reading it. They pass for bytes.
    pub unsupported: Vec<(String, InputError)>,
}

/// The columns of the file at `path`.
pub(super) fn columns(path: &str, file: &FileMetaData) -> Result<Columns> {
    let parquet = file.schema_descr();
    let plain = parquet_to_arrow_schema(parquet, None).map_err(|error| InputError::damaged(path, error))?;
    let written = file.key_value_metadata().into_iter().flatten().find(|pair| pair.key == ARROW_SCHEMA_META_KEY);
    let written = written.and_then(|pair| pair.value.as_deref()).map(decode_schema).transpose();
    let written = written.map_err(|cause| {
        InputError::unsupported(path, format!("has an Arrow schema that is damaged or has an unknown type: {cause}"))
    })?;
    let written = written.or_else(|| fastparquet::written_schema(file));
    let (mut decoded, mut meant, mut leaves) = (Vec::new(), Vec::new(), parquet.columns());
    let mut unsupported = Vec::new();
    for (position, (field, declared)) in plain.fields().iter().zip(parquet.root_schema().get_fields()).enumerate() {
        let own;
        (own, leaves) = leaves.split_at(count_leaves(declared));
        // A tool that rewrites a file may copy the footer's schema although it has changed the columns.
        let written = written.as_ref().and_then(|schema| {
            let in_place = schema.fields().get(position).filter(|written| written.name() == field.name());
            in_place.map(AsRef::as_ref).or_else(|| schema.field_with_name(field.name()).ok())
        });
        let (as_decoded, as_meant) = column(field.data_type(), declared, own, written, file).unwrap_or_else(|cause| {
            let problem = format!("cannot be read: its column `{}` has {cause}", field.name());
            unsupported.push((field.name().clone(), InputError::unsupported(path, problem)));
            (field.data_type().clone(), DataType::Binary)
        });
        decoded.push(field.as_ref().clone().with_data_type(as_decoded));
        meant.push(Field::new(field.name(), in_plan(&as_meant), true));
    }
    Ok(Columns { decoded: Schema::new(decoded), meant: Schema::new(meant), unsupported })
}

fn count_leaves(declared: &Type) -> usize {
    if declared.is_primitive() { 1 } else { declared.get_fields().iter().map(|field| count_leaves(field)).sum() }
}

/// The type to decode, and the type that is meant.
fn column(
    plain: &DataType,
    declared: &Type,
    leaves: &[Arc<ColumnDescriptor>],
    written: Option<&Field>,
    file: &FileMetaData,
) -> Result<(DataType, DataType), Unsupported> {
    check_annotations(declared)?;
    let mut hints = Vec::new();
    written.map_or(Ok(()), |field| collect_hints(field, field.data_type(), &mut hints))?;
    if hints.len() != leaves.len() {
        hints = vec![DataType::Null; leaves.len()];
    }
    let map = |leaf: &dyn Fn(&DataType, &ColumnDescriptor, &DataType) -> Result<DataType, Unsupported>, from| {
        let mut leaves = leaves.iter().zip(&hints);
        map_leaves(from, &mut |data_type| match leaves.next() {
            Some((column, hint)) => leaf(data_type, column, hint),
            None => Err(Unsupported(format!("the type {data_type}, which holds no values"))),
        })
    };
    let decoded = map(&|plain, column, hint| Ok(decoded_leaf(plain, column, hint, file)), plain)?;
    let meant = map(&meant_leaf, &decoded)?;
    Ok((decoded, meant))
}

/// Refuses the logical types whose bytes would mean nothing in a plan. A new one does not compile until it is listed.
#[deny(clippy::wildcard_enum_match_arm)]
fn check_annotations(declared: &Type) -> Result<(), Unsupported> {
    use LogicalType::*;
    let refused = match declared.get_basic_info().logical_type_ref() {
        None | Some(Map | List | Unknown | String | Enum | Json | Bson | Uuid) => None,
        Some(Integer(_) | Float16 | Decimal(_) | Date | Time(_) | Timestamp(_)) => None,
        Some(Variant(_)) => Some("VARIANT".into()),
        Some(Geometry(_)) => Some("GEOMETRY".into()),
        Some(Geography(_)) => Some("GEOGRAPHY".into()),
        Some(File) => Some("FILE".into()),
        Some(_Unknown { field_id }) => Some(format!("number {field_id}")),
    };
    match refused {
        Some(name) => Err(Unsupported(format!("the Parquet type {name}, which is not supported"))),
        None if declared.is_primitive() => Ok(()),
        None => declared.get_fields().iter().try_for_each(|field| check_annotations(field)),
    }
}

/// Adds the writer's type for each leaf of a field.
fn collect_hints(field: &Field, data_type: &DataType, hints: &mut Vec<DataType>) -> Result<(), Unsupported> {
    use DataType::*;
    match field.extension_type_name() {
        None | Some("arrow.json") => {}
        Some("arrow.uuid") => {
            hints.push(Utf8);
            return Ok(());
        }
        Some("arrow.bool8") => {
            hints.push(Boolean);
            return Ok(());
        }
        Some(name) => return Err(Unsupported(format!("the extension type `{name:.60}`, which is not supported"))),
    }
    let children = match data_type {
        Dictionary(_, values) => return collect_hints(field, values, hints),
        List(child) | LargeList(child) | ListView(child) | LargeListView(child) | FixedSizeList(child, _) => {
            std::slice::from_ref(child)
        }
        Map(child, _) | RunEndEncoded(_, child) => std::slice::from_ref(child),
        Struct(fields) => &fields[..],
        leaf => {
            hints.push(leaf.clone());
            return Ok(());
        }
    };
    children.iter().try_for_each(|child| collect_hints(child, child.data_type(), hints))
}

fn decoded_leaf(plain: &DataType, column: &ColumnDescriptor, hint: &DataType, file: &FileMetaData) -> DataType {
    match column.self_type() {
        leaf if is_packed(leaf, file) => DataType::FixedSizeBinary(PACKED_BYTES),
        leaf if narrow_type(leaf).is_some() => DataType::Int32,
        _ if column.physical_type() == Physical::INT96 => match hint {
            DataType::Timestamp(TimeUnit::Nanosecond, _) => plain.clone(),
            _ => DataType::Timestamp(TimeUnit::Microsecond, None),
        },
        _ => plain.clone(),
    }
}

/// The type of an integer of 8 or 16 bits. It is stored in 32, and the library would cut off any that do not fit.
fn narrow_type(leaf: &Type) -> Option<DataType> {
    match leaf.get_basic_info().converted_type() {
        ConvertedType::INT_8 => Some(DataType::Int8),
        ConvertedType::INT_16 => Some(DataType::Int16),
        ConvertedType::UINT_8 => Some(DataType::UInt8),
        ConvertedType::UINT_16 => Some(DataType::UInt16),
        _ => None,
    }
}

/// Whether the library would drop a part of this leaf's values: the months or the days of an interval, or the
/// nanoseconds of an INT96. Those of fastparquet have a known unit, and their padded pages cannot be read as bytes.
fn is_packed(leaf: &Type, file: &FileMetaData) -> bool {
    leaf.get_basic_info().converted_type() == ConvertedType::INTERVAL
        || (leaf.get_physical_type() == Physical::INT96 && !fastparquet::has_written(file))
}

fn meant_leaf(decoded: &DataType, column: &ColumnDescriptor, hint: &DataType) -> Result<DataType, Unsupported> {
    use DataType::*;
    let is_int96 = column.physical_type() == Physical::INT96;
    let narrow = narrow_type(column.self_type());
    let decoded = narrow.as_ref().unwrap_or(decoded);
    let zone = match hint {
        Timestamp(_, zone) => zone.clone().filter(|zone| !zone.is_empty()),
        _ => None,
    };
    let meant = match (decoded, hint) {
        (_, Timestamp(TimeUnit::Nanosecond, _)) if is_int96 => Timestamp(TimeUnit::Nanosecond, zone),
        // Nanoseconds would wrap around outside the years 1677 to 2262, and Spark writes 9999-12-31 in this way.
        _ if is_int96 => Timestamp(TimeUnit::Microsecond, zone),
        (FixedSizeBinary(_), _) if column.converted_type() == ConvertedType::INTERVAL => {
            Interval(IntervalUnit::MonthDayNano)
        }
        // SQL has no type for a UUID, and as text it still equals '0b9e...'.
        (FixedSizeBinary(16), hint) if hint == &Utf8 || column.logical_type_ref() == Some(&LogicalType::Uuid) => Utf8,
        (FixedSizeBinary(_), _) => Binary,
        (Binary, _) if column.converted_type() == ConvertedType::ENUM => Utf8,
        (Float16, _) => Float32,
        (Time64(unit), Duration(_)) => Duration(*unit),
        (Int8, Boolean) => Boolean,
        // The unit is the file's, because a writer converts those that Parquet lacks.
        (Timestamp(unit, Some(_)), _) if zone.is_some() => Timestamp(*unit, zone),
        // These are written as plain integers: the first by every writer, and the others by Arrow's Rust library.
        (Int64, Duration(_) | Date64 | Timestamp(TimeUnit::Second, _)) | (Int32, Time32(TimeUnit::Second)) => {
            hint.clone()
        }
        _ => decoded.clone(),
    };
    if let Timestamp(_, Some(zone)) = &meant {
        check_zone(zone)?;
    }
    Ok(meant)
}

/// The schema with each leaf that [is packed](is_packed) declared as twelve plain bytes, and each [narrow](narrow_type)
/// one as a plain integer, if it has any.
pub(super) fn without_lossy_types(file: &FileMetaData) -> Result<Option<SchemaDescriptor>, ParquetError> {
    fn is_lossy(leaf: &Type, file: &FileMetaData) -> bool {
        is_packed(leaf, file) || narrow_type(leaf).is_some()
    }
    fn rewrite(declared: &TypePtr, file: &FileMetaData) -> Result<TypePtr, ParquetError> {
        Ok(match declared.as_ref() {
            Type::GroupType { basic_info, fields } => Arc::new(Type::GroupType {
                basic_info: basic_info.clone(),
                fields: fields.iter().map(|field| rewrite(field, file)).collect::<Result<_, _>>()?,
            }),
            Type::PrimitiveType { basic_info, .. } if is_lossy(declared, file) => {
                let of_type = |physical| Type::primitive_type_builder(basic_info.name(), physical);
                let plain = match is_packed(declared, file) {
                    true => of_type(Physical::FIXED_LEN_BYTE_ARRAY).with_length(PACKED_BYTES),
                    false => of_type(Physical::INT32),
                };
                let id = basic_info.has_id().then(|| basic_info.id());
                Arc::new(plain.with_repetition(basic_info.repetition()).with_id(id).build()?)
            }
            Type::PrimitiveType { .. } => declared.clone(),
        })
    }
    let schema = file.schema_descr();
    let has_any = schema.columns().iter().any(|column| is_lossy(column.self_type(), file));
    has_any.then(|| rewrite(&schema.root_schema_ptr(), file).map(SchemaDescriptor::new)).transpose()
}
