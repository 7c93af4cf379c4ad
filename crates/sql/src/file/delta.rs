//! A sink's `delta` key.

use arrow::datatypes::{DataType, Schema};
use baton_protocol::{
    bounds::{MAX_DESTINATIONS, MAX_KEY_BYTES, MAX_LAKE_TABLES, MAX_TABLE_PATH_BYTES},
    delivery::{ADDED_COLUMNS, has_room_for_key},
    params::Params,
    view::Diagnostic,
};

use super::{SinkSection, Text};
use crate::fill_path;

/// Only a table with column mapping may have these in a name.
const NOT_IN_NAMES: [char; 10] = [' ', ',', ';', '{', '}', '(', ')', '=', '\n', '\t'];

#[derive(Clone, Debug)]
pub struct DeltaSection {
    pub path: Text,
    pub partition_by: Vec<Text>,
}

impl DeltaSection {
    /// Where the table is with these parameters, without a slash at its end.
    pub fn path(&self, params: &Params) -> Result<String, Diagnostic> {
        let hint = "write an absolute path, or s3://bucket/prefix";
        let path =
            fill_path(&self.path.value, params).map_err(|cause| self.path.diagnostic(cause, "set another value"))?;
        let path = path.trim_end_matches('/');
        let is_plain = |rest: &str| {
            !rest.split('/').any(|part| matches!(part, "" | "." | ".." | "_delta_log"))
                && !rest.contains(|it: char| it.is_control() || "%\\?#*\"{}".contains(it))
        };
        let cause = match path.strip_prefix("s3://").or(path.strip_prefix('/')) {
            _ if path.len() > MAX_TABLE_PATH_BYTES => format!("a table's path may have {MAX_TABLE_PATH_BYTES} bytes"),
            Some(rest) if is_plain(rest) => return Ok(path.into()),
            Some(_) => "a table's path may have no `.`, `..`, `//` or `_delta_log`, and none of %\\?#*\"{}".into(),
            None => "this is neither an absolute path nor one in S3".into(),
        };
        Err(self.path.diagnostic(cause, hint))
    }

    /// The first thing that is wrong with it, given the sinks before.
    pub fn check(&self, params: &Params, earlier: &[SinkSection], schema: &Schema) -> Result<(), Diagnostic> {
        let (path, mut tables) = (self.path(params)?, earlier.iter().filter_map(|sink| sink.delta.as_ref()));
        let same = tables.find(|other| other.path(params).is_ok_and(|other| other == path));
        check_in_lake(&self.path, same.map(|other| &other.path), earlier, schema)?;
        if !has_room_for_key(&Vec::from_iter(self.partition_by.iter().map(|column| &*column.value))) {
            let hint = format!("its list may take {MAX_KEY_BYTES} bytes in JSON");
            return Err(self.partition_by[0].diagnostic("this `partition_by` is too long", hint));
        }
        let is_unfit = |column: &&Text| {
            let data_type =
                schema.field_with_name(&column.value).ok().and_then(|it| baton_types::in_delta(it.data_type()).ok());
            data_type.is_some_and(|it| {
                !it.is_integer() && !matches!(it, DataType::Utf8 | DataType::Date32 | DataType::Boolean)
            })
        };
        self.partition_by.iter().find(is_unfit).map_or(Ok(()), |column| {
            let cause = format!("a table cannot be partitioned by `{}`", column.value);
            Err(column.diagnostic(cause, "use a text, a date, a boolean, or an integer that a BIGINT can hold"))
        })
    }
}

/// What holds for an Iceberg table too. `same` is where an earlier sink names the same `table`.
pub fn check_in_lake(
    table: &Text,
    same: Option<&Text>,
    earlier: &[SinkSection],
    schema: &Schema,
) -> Result<(), Diagnostic> {
    if let Some(other) = same {
        let cause = format!("the sink on line {} goes to this table already", other.line);
        return Err(table.diagnostic(cause, "give each sink a table of its own, or join them with UNION ALL"));
    }
    if earlier.iter().filter(|it| it.is_in_lake()).count() >= MAX_LAKE_TABLES
        || earlier.iter().filter(|it| it.is_delivered()).count() >= MAX_DESTINATIONS
    {
        let cause = format!(
            "at most {MAX_DESTINATIONS} sinks may be delivered, {MAX_LAKE_TABLES} of them to Delta or Iceberg tables"
        );
        return Err(table.diagnostic(cause, "join sinks with UNION ALL, or split the workflow"));
    }
    let names = ADDED_COLUMNS.into_iter().chain(schema.fields().iter().map(|field| field.name().as_str()));
    let nested = || schema.fields().iter().find_map(|field| unfit_field(field.data_type()));
    if let Some(name) = unfit_name(names).or_else(nested) {
        let (added, signs) = (ADDED_COLUMNS.join(", "), String::from_iter(&NOT_IN_NAMES[1..8]));
        let hint =
            format!("rename it: names must differ in more than case, also from {added}, and have no space or {signs}");
        return Err(table.diagnostic(format!("the table cannot have a column or field `{name}`"), hint));
    }
    for field in schema.fields() {
        if let Err(unsupported) = baton_types::in_delta(field.data_type()) {
            let cause = format!("the column `{}` has {unsupported}", field.name());
            return Err(table.diagnostic(cause, "CAST it to a text or a number"));
        }
    }
    Ok(())
}

fn unfit_name<'a>(mut names: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let mut taken = std::collections::BTreeSet::new();
    names.find(|name| name.is_empty() || name.contains(NOT_IN_NAMES) || !taken.insert(name.to_lowercase()))
}

fn unfit_field(data_type: &DataType) -> Option<&str> {
    match data_type {
        DataType::List(inner) | DataType::Map(inner, _) => unfit_field(inner.data_type()),
        DataType::Struct(fields) => unfit_name(fields.iter().map(|field| field.name().as_str()))
            .or_else(|| fields.iter().find_map(|field| unfit_field(field.data_type()))),
        _ => None,
    }
}
