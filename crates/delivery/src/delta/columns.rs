//! A sink's columns in a table: their types, their values, and whether a table that exists can take them.

use std::{cell::Cell, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    compute::cast,
    datatypes::{DataType, Field, Fields, Int64Type, Schema, TimeUnit, TimestampMicrosecondType},
    error::ArrowError,
};
use baton_connectors::DeltaHead;
use baton_protocol::delivery::ADDED_COLUMNS;
use baton_types::{convert_for_file, convert_leaves, in_delta};
use serde_json::{Value, json};

use super::Target;
use crate::table_schema::{compare, fields, name_of};

/// These ask nothing of a writer that only appends and gives every column, but for what [`check`] looks at.
const KNOWN_FEATURES: [&str; 16] = [
    "allowColumnDefaults",
    "appendOnly",
    "changeDataFeed",
    "checkConstraints",
    "columnMapping",
    "deletionVectors",
    "domainMetadata",
    "generatedColumns",
    "identityColumns",
    "inCommitTimestamp",
    "invariants",
    "timestampNtz",
    "typeWidening",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
];
/// How the keys begin of a column's metadata that its writers must enforce.
const RULES: [&str; 5] =
    ["delta.invariants", "delta.generationExpression", "delta.identity.", "__CHAR_VARCHAR_TYPE_STRING", "__COLLATIONS"];

/// The rows with the types that they have in a table, and how many values were rounded for that.
pub fn convert(rows: &RecordBatch) -> Result<(RecordBatch, u64), ArrowError> {
    let (fields, rounded) = (own_fields(rows.schema_ref()), Cell::new(0));
    let leaf = |values: &ArrayRef, wanted: &DataType| {
        let DataType::Timestamp(unit, _) = values.data_type() else { return convert_for_file(values, wanted) };
        let in_micros = |ticks: i64| match unit {
            TimeUnit::Second => ticks.checked_mul(1_000_000),
            TimeUnit::Millisecond => ticks.checked_mul(1000),
            TimeUnit::Microsecond => Some(ticks),
            TimeUnit::Nanosecond => {
                let (micros, rest) = (ticks.div_euclid(1000), ticks.rem_euclid(1000));
                rounded.set(rounded.get() + u64::from(rest != 0));
                Some(micros + i64::from(rest + (micros & 1) > 500))
            }
        };
        let in_range = |ticks| in_micros(ticks).ok_or_else(|| ArrowError::CastError("it is out of range".into()));
        let ticks = cast(values, &DataType::Int64)?;
        let micros = ticks.as_primitive::<Int64Type>().try_unary::<_, TimestampMicrosecondType, _>(in_range)?;
        Ok(Arc::new(micros.with_data_type(wanted.clone())) as _)
    };
    let columns =
        rows.columns().iter().zip(&fields).map(|(values, field)| convert_leaves(values, field.data_type(), &leaf));
    let columns = columns.collect::<Result<_, _>>()?;
    Ok((RecordBatch::try_new(Schema::new(fields).into(), columns)?, rounded.get()))
}

fn own_fields(sink: &Schema) -> Vec<Field> {
    let data_type = |field: &Field| in_delta(field.data_type()).expect("the workflow has compiled");
    sink.fields().iter().map(|field| Field::new(field.name(), data_type(field), true)).collect()
}

/// The columns that come ahead of a sink's own.
pub fn added_fields() -> impl Iterator<Item = Field> {
    let types = [DataType::Utf8, DataType::Utf8, DataType::Int64, DataType::Int64];
    ADDED_COLUMNS.into_iter().zip(types).map(|(name, data_type)| Field::new(name, data_type, false))
}

/// All that a table has for the sink.
pub fn table_fields(target: &Target) -> Fields {
    added_fields().chain(own_fields(&target.schema)).collect()
}

fn table_type(target: &Target) -> Value {
    type_json(&DataType::Struct(table_fields(target)))
}

/// The actions that make a table. It asks no more of readers and writers than its types need.
pub fn creation(target: &Target) -> [Value; 2] {
    let (schema, id) = (table_type(target).to_string(), super::random_uuid());
    let protocol = match schema.contains("ype\":\"timestamp_ntz\"") {
        true => json!({
            "minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": ["timestampNtz"], "writerFeatures": ["timestampNtz"],
        }),
        false => json!({"minReaderVersion": 1, "minWriterVersion": 2}),
    };
    let metadata = json!({
        "id": id, "format": {"provider": "parquet", "options": {}}, "schemaString": schema, "configuration": {},
        "partitionColumns": target.destination.partition_by, "createdTime": super::now_ms(),
    });
    [json!({"protocol": protocol}), json!({"metaData": metadata})]
}

/// Gives the columns of the table that may not be NULL, or else why it cannot take the sink's rows.
pub fn check(head: &DeltaHead, target: &Target) -> Result<Vec<String>, String> {
    let cannot = |what: String| Err(format!("the table has {what}, which Baton cannot honour"));
    let is_demanding = |(key, value): &(&String, &String)| match key.as_str() {
        "delta.columnMapping.mode" => !value.eq_ignore_ascii_case("none"),
        "delta.enableInCommitTimestamps" | "delta.writePartitionColumnsToParquet" => value.eq_ignore_ascii_case("true"),
        key => key.starts_with("delta.constraints."),
    };
    if head.writer_version > 7 {
        return cannot(format!("the writer version {}", head.writer_version));
    } else if let Some(feature) = head.features.iter().find(|it| !KNOWN_FEATURES.contains(&it.as_str())) {
        return cannot(format!("the feature {feature:.100}"));
    } else if let Some((property, _)) = head.properties.iter().find(is_demanding) {
        return cannot(format!("the property {property:.100}"));
    }
    let found: Value = serde_json::from_str(&head.schema).map_err(|_| "the table's columns cannot be read")?;
    if let Some((rule, column)) = fields(&found).find_map(|column| Some((rule_in(column)?, column))) {
        return cannot(format!("{rule} on the column `{:.100}`", name_of(column)));
    }
    let required = compare(&found, &table_type(target), |key| key != "metadata", |column| column["nullable"] == false)?;
    let [theirs, ours] = [&head.partition_by, &target.destination.partition_by];
    if theirs.len() != ours.len() || !ours.iter().all(|name| theirs.contains(name)) {
        return Err(format!(
            "the table is partitioned by [{:.150}], and the sink by [{:.150}]",
            theirs.join(", "),
            ours.join(", ")
        ));
    }
    Ok(required)
}

/// At any depth.
fn rule_in(value: &Value) -> Option<&str> {
    match value {
        Value::Array(items) => items.iter().find_map(rule_in),
        Value::Object(entries) => entries.iter().find_map(|(key, inner)| {
            if RULES.iter().any(|rule| key.starts_with(rule)) { Some(key.as_str()) } else { rule_in(inner) }
        }),
        _ => None,
    }
}

/// A type from [`in_delta`], as the protocol writes it.
fn type_json(data_type: &DataType) -> Value {
    let name = match data_type {
        DataType::Struct(fields) => {
            let field = |it: &Field| json!({"name": it.name(), "type": type_json(it.data_type()), "nullable": true, "metadata": {}});
            return json!({"type": "struct", "fields": Vec::from_iter(fields.iter().map(|it| field(it)))});
        }
        DataType::List(item) => {
            return json!({"type": "array", "elementType": type_json(item.data_type()), "containsNull": true});
        }
        DataType::Map(entries, _) => {
            let pair = &type_json(entries.data_type())["fields"];
            return json!({"type": "map", "keyType": pair[0]["type"], "valueType": pair[1]["type"], "valueContainsNull": true});
        }
        DataType::Decimal128(digits, scale) => return format!("decimal({digits},{scale})").into(),
        DataType::Boolean => "boolean",
        DataType::Int8 => "byte",
        DataType::Int16 => "short",
        DataType::Int32 => "integer",
        DataType::Int64 => "long",
        DataType::Float32 => "float",
        DataType::Float64 => "double",
        DataType::Utf8 => "string",
        DataType::Binary => "binary",
        DataType::Date32 => "date",
        DataType::Timestamp(_, Some(_)) => "timestamp",
        DataType::Timestamp(_, None) => "timestamp_ntz",
        other => unreachable!("no table has {other}"),
    };
    name.into()
}
