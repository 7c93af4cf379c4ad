//! Reads a manifest. The `iceberg` crate finds a partition's values by their names and takes a miss for NULL, but writers
//! escape those names for Avro, each in its own way. Only the field ids count.

use std::{collections::HashMap, io::Read};

use apache_avro::{Reader, Schema, from_avro_datum, from_value, to_avro_datum, types::Value};
use bytes::Bytes;
use serde::Deserialize;
use serde_json::Value as Json;

use super::replay::Result;

/// The first writers of version 1 gave partition fields no ids. They count up from this.
const FIRST_PARTITION_ID: i64 = 1000;
const STATUS_DELETED: i32 = 2;

pub(super) struct Manifest {
    /// The fields of its partition spec, without those that were dropped.
    pub partitioned_by: Vec<PartitionField>,
    /// The files that are part of the table, each with its values of those fields.
    pub live: Vec<(Entry, Vec<Raw>)>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct PartitionField {
    pub source_id: Option<i32>,
    field_id: Option<i64>,
    pub transform: String,
}

#[derive(Deserialize)]
pub(super) struct Entry {
    status: i32,
    /// A number. It is optional only from version 2 on, and an `Option` would demand a union.
    #[serde(default)]
    pub snapshot_id: serde_json::Value,
    pub sequence_number: Option<i64>,
    pub file_sequence_number: Option<i64>,
    pub data_file: DataFile,
}

#[derive(Deserialize)]
pub(super) struct DataFile {
    #[serde(default)]
    pub content: i32,
    pub file_path: String,
    pub file_format: String,
    pub record_count: u64,
    pub file_size_in_bytes: u64,
    pub null_value_counts: Option<Vec<OfColumn<i64>>>,
    pub lower_bounds: Option<Vec<OfColumn<Bytes>>>,
    pub upper_bounds: Option<Vec<OfColumn<Bytes>>>,
    pub key_metadata: Option<Bytes>,
    pub equality_ids: Option<Vec<i32>>,
    pub referenced_data_file: Option<String>,
    pub content_offset: Option<u64>,
    pub content_size_in_bytes: Option<u64>,
}

#[derive(Deserialize)]
pub(super) struct OfColumn<T> {
    /// The column's id.
    pub key: i32,
    pub value: T,
}

/// A value without its logical type. It stays the same when its column is widened.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Raw {
    Null,
    Boolean(bool),
    /// An integer, the units of a decimal, or the ticks of a time.
    Number(i128),
    Days(i32),
    /// The bits of a double.
    Float(u64),
    Bytes(Vec<u8>),
}

impl Manifest {
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let (magic, mut rest) = bytes.split_at_checked(4).ok_or("it is cut short")?;
        let header_type = Schema::map(Schema::Bytes);
        let mut header: HashMap<String, Bytes> = from_value(&from_avro_datum(&header_type, &mut rest, None)?)?;
        let part = |name| header.get(name).ok_or(format!("it has no `{name}`"));
        let spec: Vec<PartitionField> = serde_json::from_slice(part("partition-spec")?)?;
        let mut schema: Json = serde_json::from_slice(part("avro.schema")?)?;
        let ids = simplify_partition(&mut schema).ok_or("its entries have no partition")?;
        header.insert("avro.schema".into(), schema.to_string().into());
        let header = header.into_iter().map(|(name, bytes)| (name, Value::Bytes(bytes.into())));
        let header = to_avro_datum(&header_type, Value::Map(header.collect()))?;

        let (mut partitioned_by, mut positions, mut live) = (Vec::new(), Vec::new(), Vec::new());
        for (field, usual) in spec.into_iter().zip(FIRST_PARTITION_ID..).filter(|(it, _)| it.transform != "void") {
            let id = field.field_id.unwrap_or(usual);
            positions.push(ids.iter().position(|&it| it == id).ok_or(format!("it lacks the partition field {id}"))?);
            partitioned_by.push(field);
        }
        for record in Reader::new(magic.chain(&header[..]).chain(rest))? {
            let record = record?;
            let entry: Entry = from_value(&record)?;
            let Some(Value::Record(values)) = field(&record, "data_file").and_then(|it| field(it, "partition")) else {
                return Err("an entry has no partition".into());
            };
            match entry.status {
                0..STATUS_DELETED => {
                    live.push((entry, positions.iter().map(|&at| raw(&values[at].1)).collect::<Result<_>>()?));
                }
                STATUS_DELETED => {}
                status => return Err(format!("an entry has the status {status}").into()),
            }
        }
        Ok(Self { partitioned_by, live })
    }
}

/// Gives the ids of the partition's fields, and takes from them what the Avro library cannot read: names that are not
/// ASCII, and the mark of a UUID, for which it expects a length.
fn simplify_partition(schema: &mut Json) -> Option<Vec<i64>> {
    fn fields(record: &mut Json) -> Option<&mut Vec<Json>> {
        record.get_mut("fields")?.as_array_mut()
    }
    let partition = ["data_file", "partition"]
        .into_iter()
        .try_fold(schema, |record, name| fields(record)?.iter_mut().find(|it| it["name"] == name)?.get_mut("type"))?;
    let simplify = |(field, usual): (&mut Json, i64)| {
        *field.get_mut("name")? = format!("_{usual}").into();
        let types = match field.get_mut("type")? {
            Json::Array(union) => &mut union[..],
            one => std::slice::from_mut(one),
        };
        for uuid in types.iter_mut().filter(|it| it["logicalType"] == "uuid" && it["type"] == "fixed") {
            uuid.as_object_mut()?.remove("logicalType");
        }
        Some(field["field-id"].as_i64().unwrap_or(usual))
    };
    fields(partition)?.iter_mut().zip(FIRST_PARTITION_ID..).map(simplify).collect()
}

fn field<'a>(record: &'a Value, name: &str) -> Option<&'a Value> {
    let Value::Record(fields) = record else { return None };
    fields.iter().find(|(own, _)| own == name).map(|(_, value)| value)
}

fn raw(value: &Value) -> Result<Raw> {
    use Value::*;
    Ok(match value {
        Union(_, value) => return raw(value),
        Null => Raw::Null,
        Boolean(value) => Raw::Boolean(*value),
        Date(days) => Raw::Days(*days),
        Int(number) => Raw::Number((*number).into()),
        Long(number)
        | TimeMicros(number)
        | TimestampMicros(number)
        | TimestampNanos(number)
        | LocalTimestampMicros(number)
        | LocalTimestampNanos(number) => Raw::Number((*number).into()),
        Float(number) => Raw::Float(f64::from(*number).to_bits()),
        Double(number) => Raw::Float(number.to_bits()),
        Decimal(units) => Raw::Number(decimal_units(&Vec::try_from(units)?).ok_or("a decimal is too long")?),
        String(text) => Raw::Bytes(text.as_bytes().into()),
        Uuid(uuid) => Raw::Bytes(uuid.as_bytes().into()),
        Bytes(bytes) | Fixed(_, bytes) => Raw::Bytes(bytes.clone()),
        _ => return Err("a partition has a value of no Iceberg type".into()),
    })
}

/// From their two's complement, with the highest byte first.
pub(super) fn decimal_units(bytes: &[u8]) -> Option<i128> {
    let (&first, rest) = bytes.split_first()?;
    rest.iter().try_fold(i128::from(first as i8), |units, &byte| Some(units.checked_mul(256)? + i128::from(byte)))
}
