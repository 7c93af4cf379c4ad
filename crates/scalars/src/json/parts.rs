//! Takes documents apart into the lists and structs of a type. The leaves stay texts, for an ordinary cast.

use std::{convert::Infallible, sync::Arc};

use arrow::{
    array::{ArrayRef, ListArray, StringBuilder, StructArray},
    buffer::{NullBuffer, OffsetBuffer},
    datatypes::DataType,
};
use datafusion_common::Result;
use serde::de::IgnoredAny;

use super::{as_text, malformed, path::children};
use crate::arguments::{Arguments, shown};

/// Takes a document, and a NULL of the type. It fails for a part of another kind.
pub const JSON_PARTS: &str = "parts of json";
/// The same, with NULL for such a part.
pub const TRY_JSON_PARTS: &str = "fitting parts of json";
/// The same, but what is no object gives a struct of NULLs. That is for JSON, and the last for a text.
pub const LOOSE_JSON_PARTS: &str = "loose parts of json";

/// What becomes of a part of another kind.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Misfit {
    Fails,
    IsNull,
    HasNoFields,
}

const MOST_DEPTH: usize = 32;

/// The type in SQL of a structure such as `{"tags": ["VARCHAR"]}`.
pub fn type_of_structure(structure: &str) -> Option<String> {
    type_within(structure.trim(), MOST_DEPTH)
}

fn type_within(structure: &str, depth: usize) -> Option<String> {
    let (mut parts, depth) = (Vec::new(), depth.checked_sub(1)?);
    children(structure, |key, part| parts.push((key.map(str::to_owned), part))).ok()?;
    match &parts[..] {
        [] => serde_json::from_str(structure).ok(),
        [(None, item)] => Some(type_within(item, depth)? + "[]"),
        fields => {
            let field = |(key, part): &(Option<String>, &str)| {
                Some(format!("\"{}\" {}", key.as_ref()?.replace('"', "\"\""), type_within(part, depth)?))
            };
            Some(format!("STRUCT<{} >", fields.iter().map(field).collect::<Option<Vec<_>>>()?.join(", ")))
        }
    }
}

pub(super) fn with_texts(arguments: &[DataType]) -> DataType {
    let Ok(texts) = baton_types::map_leaves::<Infallible>(&arguments[1], &mut |_| Ok(DataType::Utf8));
    texts
}

pub(super) fn parts(arguments: &Arguments, on_misfit: Misfit) -> Result<ArrayRef> {
    let check = |document: &'_ str| match serde_json::from_str::<IgnoredAny>(document) {
        Err(cause) if on_misfit == Misfit::Fails => Err(arguments.error(malformed(document, cause))),
        checked => Ok(checked.is_ok()),
    };
    let (texts, mut documents) = (arguments[0].texts(), Vec::with_capacity(arguments.rows));
    for document in (0..arguments.rows).map(texts) {
        documents.push(if document.map_or(Ok(false), check)? { document.map(str::trim) } else { None });
    }
    read(documents, (arguments[1].array.data_type(), &arguments.result), on_misfit)
        .map_err(|cause| arguments.error(cause))
}

/// The `values` are valid JSON.
fn read(
    mut values: Vec<Option<&str>>,
    (wanted, result): (&DataType, &DataType),
    on_misfit: Misfit,
) -> Result<ArrayRef, String> {
    let (opening, kind) = if wanted.is_list() { ('[', "an array") } else { ('{', "an object") };
    for value in &mut values {
        let misfit = value.take_if(|it| *it == "null" || wanted.is_nested() && !it.starts_with(opening));
        match (misfit.filter(|it| *it != "null"), on_misfit) {
            (Some(misfit), Misfit::Fails) => return Err(format!("expected {kind}, and found {}", shown(misfit))),
            (Some(_), Misfit::HasNoFields) if !wanted.is_list() => *value = Some("{}"),
            _ => {}
        }
    }
    let nulls = || Some(NullBuffer::from_iter(values.iter().map(Option::is_some)));
    let text = |cause: serde_json::Error| cause.to_string();
    Ok(match (wanted, result) {
        (DataType::List(item), DataType::List(field)) => {
            let (mut items, mut lengths) = (Vec::new(), Vec::with_capacity(values.len()));
            for value in &values {
                let before = items.len();
                children(value.unwrap_or_default(), |_, item| items.push(Some(item))).map_err(text)?;
                lengths.push(items.len() - before);
            }
            let items = read(items, (item.data_type(), field.data_type()), on_misfit)?;
            Arc::new(ListArray::new(field.clone(), OffsetBuffer::from_lengths(lengths), items, nulls()))
        }
        (DataType::Struct(own), DataType::Struct(fields)) if !fields.is_empty() => {
            let mut columns = vec![vec![None; values.len()]; fields.len()];
            for (row, value) in values.iter().enumerate() {
                let keep = |key: Option<&str>, part| {
                    key.and_then(|key| fields.find(key)).inspect(|(at, _)| _ = columns[*at][row].get_or_insert(part));
                };
                children(value.unwrap_or_default(), keep).map_err(text)?;
            }
            let types = own.iter().zip(fields).map(|(own, field)| (own.data_type(), field.data_type()));
            let columns = columns.into_iter().zip(types).map(|(values, types)| read(values, types, on_misfit));
            Arc::new(StructArray::new(fields.clone(), columns.collect::<Result<_, _>>()?, nulls()))
        }
        _ if wanted.is_nested() => return Err("makes only lists and structs".into()),
        _ => {
            let (mut texts, mut own) = (StringBuilder::new(), String::new());
            for value in values {
                own.clear();
                let is_fraction = |it: &&str| wanted.is_integer() && it.contains(['.', 'e', 'E']);
                match value.filter(is_fraction).and_then(|it| it.parse::<f64>().ok()) {
                    Some(fraction) => own = format!("{:.0}", fraction.round_ties_even() + 0.0),
                    None if wanted.is_numeric()
                        && let Some(Ok(flag)) = value.map(str::parse::<bool>) =>
                    {
                        own.push(if flag { '1' } else { '0' });
                    }
                    None => _ = value.map(|value| as_text(value, &mut own)).transpose().map_err(text)?,
                }
                texts.append_option(value.and(Some(&own)));
            }
            Arc::new(texts.finish())
        }
    })
}
