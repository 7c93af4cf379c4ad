//! Checks the rows that a user gives for a state table, and makes of them what a `next` would have given.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, StringArray, new_null_array},
    compute::{CastOptions, cast_with_options, concat, concat_batches},
    datatypes::{DataType, Field, Schema, SchemaRef},
    json::ReaderBuilder,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use baton_columns::{Batch, Iteration, Kernels, RuleCache, ipc};
use baton_operators::SinkOrder;
use baton_plan::{Graph, Sink};
use baton_protocol::experiments::GivenRows;
use baton_types::{in_plan, parse_literal};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// [`GivenRows`], on their way to the sandbox.
#[derive(Serialize, Deserialize)]
pub(super) enum StateRows {
    Arrow(String),
    Json(String),
}

impl From<&GivenRows> for StateRows {
    fn from(rows: &GivenRows) -> Self {
        match rows {
            GivenRows::Arrow(base64) => Self::Arrow(base64.clone()),
            GivenRows::Json(list) => Self::Json(list.get().into()),
        }
    }
}

impl StateRows {
    /// As an Arrow IPC stream with the columns of the state table at this position, and in a state's order.
    pub fn check(&self, graph: &Graph, table: usize) -> Result<Bytes> {
        let schema = &graph.state[table].schema;
        let given = match self {
            Self::Arrow(base64) => ipc::decode(&BASE64_STANDARD.decode(base64)?)?,
            Self::Json(list) => from_json(list, schema)?,
        };
        let by_all_columns = Sink { name: String::new(), schema: schema.clone(), from: 0, order_by: Vec::new() };
        let rows = SinkOrder::new(&by_all_columns, Kernels::configured())
            .sort(&Batch::from_arrow(&by_name(&given, schema)?))?;
        let rows = rows.scrubbed().to_arrow(schema)?;
        let encoded = ipc::encode(schema, std::slice::from_ref(&rows))?;
        if encoded.len() as u64 > graph.max_state_bytes {
            let (bytes, limit) = (encoded.len(), graph.max_state_bytes);
            return Err(format!("they take {bytes} bytes, and one version of the state may take {limit}").into());
        }
        check_rules(graph, table, &rows).map(|()| encoded)
    }
}

/// Plain values stay texts, which are then read as those of a CSV file are.
fn from_json(list: &str, schema: &Schema) -> Result<RecordBatch> {
    let objects: Vec<std::collections::BTreeMap<String, &serde_json::value::RawValue>> = serde_json::from_str(list)?;
    let given = schema.fields().iter().filter(|field| objects.iter().all(|object| object.contains_key(field.name())));
    let as_read = |field: &Arc<Field>| {
        let data_type = if field.data_type().is_nested() { field.data_type() } else { &DataType::Utf8 };
        Field::new(field.name(), data_type.clone(), true)
    };
    let given = Arc::new(Schema::new(Vec::from_iter(given.map(as_read))));
    objects.iter().flat_map(|object| object.keys()).try_for_each(|name| check_known(name, schema))?;
    let lines = objects.iter().map(serde_json::to_string).collect::<serde_json::Result<String>>()?;
    let batches = ReaderBuilder::new(given.clone()).with_coerce_primitive(true).build(lines.as_bytes())?;
    Ok(concat_batches(&given, &batches.collect::<std::result::Result<Vec<_>, _>>()?)?)
}

/// `_version` is passed over, so that a table that was downloaded can be given back.
fn check_known(column: &str, schema: &Schema) -> Result<()> {
    if column == "_version" || schema.index_of(column).is_ok() {
        return Ok(());
    }
    let names = Vec::from_iter(schema.fields().iter().map(|field| field.name().as_str())).join(", ");
    Err(format!("the table has no column `{column}`; it has: {names}").into())
}

fn by_name(given: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let fields = given.schema_ref().fields();
    fields.iter().try_for_each(|field| check_known(field.name(), schema))?;
    let column = |field: &Arc<Field>| -> Result<ArrayRef> {
        let name = field.name();
        let mut named = fields.iter().zip(given.columns()).filter(|(given, _)| given.name() == name);
        match (named.next(), named.next()) {
            (Some((_, values)), None) => {
                without_loss(values, field.data_type()).map_err(|cause| format!("column `{name}`: {cause}").into())
            }
            (None, _) => Err(format!("they lack the column `{name}`").into()),
            _ => Err(format!("they have two columns called `{name}`").into()),
        }
    };
    Ok(RecordBatch::try_new(schema.clone(), schema.fields().iter().map(column).collect::<Result<_>>()?)?)
}

/// A cast that rounds nothing but floats.
fn without_loss(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let cast =
        |values: &ArrayRef, to| cast_with_options(values, to, &CastOptions { safe: false, ..Default::default() });
    if values.logical_null_count() == values.len() {
        return Ok(new_null_array(to, values.len()));
    }
    let from = &in_plan(values.data_type());
    let values = cast(values, from)?;
    if let Some(texts) = values.as_string_opt::<i32>() {
        // Some programs put every field of a CSV file in quotes, also an empty one.
        let may_be_empty = matches!(to, DataType::Utf8 | DataType::Binary);
        let texts = StringArray::from_iter(texts.iter().map(|text| text.filter(|it| may_be_empty || !it.is_empty())));
        let is_exact = to.is_integer() || to.is_floating() || matches!(to, DataType::Utf8 | DataType::Boolean);
        return if is_exact { Ok(cast(&(Arc::new(texts) as _), to)?) } else { parse_each(texts.iter(), to) };
    }
    let converted = cast(&values, to)?;
    let is_same_kind = from.is_temporal() == to.is_temporal() && from.is_nested() == to.is_nested();
    match to.is_string() || (is_same_kind && (to.is_floating() || *cast(&converted, from)? == *values)) {
        true => Ok(converted),
        false => Err(format!("its type is {to}, which cannot hold these values of the type {from}").into()),
    }
}

fn parse_each<'a>(texts: impl Iterator<Item = Option<&'a str>>, to: &DataType) -> Result<ArrayRef> {
    let parse = |text: Option<&str>| match text {
        Some(_) if to.is_nested() => {
            Err("a list or the like cannot be read from a text; give a Parquet file".to_owned())
        }
        Some(text) => parse_literal(text, to).ok_or_else(|| format!("`{text}` is no value of the type {to}")),
        None => Ok(new_null_array(to, 1)),
    };
    let values = texts.map(parse).collect::<std::result::Result<Vec<_>, _>>()?;
    Ok(concat(&Vec::from_iter(values.iter().map(AsRef::as_ref)))?)
}

/// Binds the rules wherever the workflow applies them, as a worker will.
fn check_rules(graph: &Graph, table: usize, rows: &RecordBatch) -> Result<()> {
    let cache = Arc::new(RuleCache::new(graph.predicates.clone(), graph.state_names()));
    let iteration = Iteration::new(1, false, vec![rows.clone(); table + 1], cache);
    let mut calls = graph.nodes.iter().flat_map(|node| node.relation.rule_calls()).filter(|call| call.state == table);
    Ok(calls.try_for_each(|call| iteration.check_rules(call))?)
}
