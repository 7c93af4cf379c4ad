//! JSON, which is kept as text. A document is read where it lies, in one pass, and no tree is built.

mod parts;
mod path;
mod scanner;
mod write;

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, Int64Type},
};
use datafusion_common::Result;
pub use parts::{JSON_PARTS, LOOSE_JSON_PARTS, TRY_JSON_PARTS, type_of_structure};
pub use path::{has_wildcard, joined_path};
use serde::de::IgnoredAny;

use self::{
    path::{Key, Path, children},
    write::minify,
};
use crate::{
    arguments::{Arguments, Outcome, known, shown},
    function::{Kind, Kind::*, Scalar, list_of_texts},
};

/// A text if it is JSON, and otherwise NULL. Any other value as JSON.
pub const JSON_OR_NULL: &str = "json or null";

/// Gives a text as it is. It tells the planner that this is JSON already.
pub const WRITTEN_JSON: &str = "written json";

const PATH: &[Kind] = &[Text, Either(&Text, &Integer)];

pub(crate) const FUNCTIONS: &[Scalar] = &[
    Scalar::new("json_extract", PATH, text, |it| texts(it, as_json)).cheap(),
    Scalar::new("json_extract_string", PATH, text, |it| texts(it, as_text)).cheap(),
    Scalar::new("json_extract_all", PATH, list_of_texts, |it| lists(it, as_json)).cheap(),
    Scalar::new("json_extract_string_all", PATH, list_of_texts, |it| lists(it, as_text)).cheap(),
    Scalar::new("json_value", PATH, text, |it| texts(it, as_scalar)).cheap(),
    Scalar::new("json_type", PATH, text, |it| texts(it, type_of)).optional(1).cheap(),
    Scalar::new("json_exists", PATH, |_| DataType::Boolean, exists).cheap(),
    Scalar::new("json_array_length", PATH, |_| DataType::Int64, array_length).optional(1).cheap(),
    Scalar::new("json_keys", PATH, list_of_texts, keys).optional(1).cheap(),
    Scalar::new("json_valid", &[Text], |_| DataType::Boolean, valid).cheap(),
    Scalar::new(JSON_PARTS, &[Text, Any], parts::with_texts, |it| parts::parts(it, parts::Misfit::Fails)),
    Scalar::new(TRY_JSON_PARTS, &[Text, Any], parts::with_texts, |it| parts::parts(it, parts::Misfit::IsNull)),
    Scalar::new(LOOSE_JSON_PARTS, &[Text, Any], parts::with_texts, |it| parts::parts(it, parts::Misfit::HasNoFields)),
    Scalar::new(WRITTEN_JSON, &[Text], text, as_written).cheap(),
    Scalar::new(JSON_OR_NULL, &[Any], text, json_or_null),
    Scalar::new("to_json", &[Any], text, write::to_json),
    Scalar::new("json_array", &[Text], text, |it| write::collection(it, false)).variadic(),
    Scalar::new("json_object", &[Text], text, |it| write::collection(it, true)).variadic(),
];

fn text(_: &[DataType]) -> DataType {
    DataType::Utf8
}

fn malformed(document: &str, cause: serde_json::Error) -> String {
    format!("cannot read {} as JSON: {cause}; `json_valid` finds such rows", shown(document))
}

/// Gives a function that puts the values at a row's path into a list. It gives NULL if the document or the path is.
fn finder<'a>(
    arguments: &'a Arguments,
    takes_many: bool,
) -> Result<impl FnMut(usize, &mut Vec<&'a str>) -> Outcome<()>> {
    let documents = arguments[0].texts();
    let indexes =
        arguments.all.get(1).filter(|it| it.array.data_type().is_integer()).map(|it| it.values::<Int64Type>());
    let written = indexes.is_none().then(|| arguments.texts_or(1, "$"));
    let key = move |row| match indexes {
        Some(indexes) => indexes(row).map(Key::Index),
        None => written?(row).map(Key::Written),
    };
    let mut paths = arguments.patterns(&[1], key, move |key| Path::new(key, takes_many))?;
    Ok(move |row, found: &mut Vec<&'a str>| {
        let document = known!(documents(row));
        found.clear();
        known!(paths.of(row)?).find(document, found).map(Some).map_err(|cause| malformed(document, cause))
    })
}

type Render = fn(&str, &mut String) -> serde_json::Result<Option<()>>;

fn texts(arguments: &Arguments, render: Render) -> Result<ArrayRef> {
    let (mut find, mut found) = (finder(arguments, false)?, Vec::new());
    arguments.texts(|row, text| {
        known!(find(row, &mut found)?);
        let value = known!(found.first());
        render(value, text).map_err(|cause| malformed(value, cause))
    })
}

fn lists(arguments: &Arguments, render: Render) -> Result<ArrayRef> {
    let (mut find, mut found, mut text) = (finder(arguments, true)?, Vec::new(), String::new());
    arguments.lists(|row, items| {
        known!(find(row, &mut found)?);
        for value in &found {
            text.clear();
            items.append_option(render(value, &mut text).map_err(|cause| malformed(value, cause))?.map(|()| &text));
        }
        Ok(Some(()))
    })
}

fn as_json(value: &str, text: &mut String) -> serde_json::Result<Option<()>> {
    minify(value, text).map(Some)
}

fn as_text(value: &str, text: &mut String) -> serde_json::Result<Option<()>> {
    match value.as_bytes()[0] {
        b'n' => return Ok(None),
        b'"' if value.contains('\\') => text.push_str(&serde_json::from_str::<String>(value)?),
        b'"' => text.push_str(&value[1..value.len() - 1]),
        _ => minify(value, text)?,
    }
    Ok(Some(()))
}

fn as_scalar(value: &str, text: &mut String) -> serde_json::Result<Option<()>> {
    if value.starts_with(['n', '[', '{']) { Ok(None) } else { as_json(value, text) }
}

fn type_of(value: &str, text: &mut String) -> serde_json::Result<Option<()>> {
    text.push_str(match value.as_bytes()[0] {
        b'n' => "NULL",
        b't' | b'f' => "BOOLEAN",
        b'"' => "VARCHAR",
        b'[' => "ARRAY",
        b'{' => "OBJECT",
        _ if value.parse::<u64>().is_ok() => "UBIGINT",
        _ if value.parse::<i64>().is_ok() => "BIGINT",
        _ => "DOUBLE",
    });
    Ok(Some(()))
}

fn exists(arguments: &Arguments) -> Result<ArrayRef> {
    let (mut find, mut found) = (finder(arguments, false)?, Vec::new());
    arguments.flags(|row| Ok(find(row, &mut found)?.map(|()| !found.is_empty())))
}

/// It is 0 for whatever is no array.
fn array_length(arguments: &Arguments) -> Result<ArrayRef> {
    let (mut find, mut found) = (finder(arguments, false)?, Vec::new());
    arguments.values::<Int64Type>(|row| {
        known!(find(row, &mut found)?);
        let (value, mut count) = (known!(found.first()), 0);
        children(value, |key, _| count += i64::from(key.is_none())).map_err(|cause| malformed(value, cause))?;
        Ok(Some(count))
    })
}

fn keys(arguments: &Arguments) -> Result<ArrayRef> {
    let (mut find, mut found) = (finder(arguments, false)?, Vec::new());
    arguments.lists(|row, items| {
        known!(find(row, &mut found)?);
        let value = known!(found.first());
        children(value, |key, _| items.extend(key.map(Some))).map(Some).map_err(|cause| malformed(value, cause))
    })
}

fn valid(arguments: &Arguments) -> Result<ArrayRef> {
    let documents = arguments[0].texts();
    arguments.flags(|row| Ok(documents(row).map(is_json)))
}

fn as_written(arguments: &Arguments) -> Result<ArrayRef> {
    let documents = arguments[0].texts();
    arguments.texts(|row, text| Ok(documents(row).map(|it| text.push_str(it))))
}

fn json_or_null(arguments: &Arguments) -> Result<ArrayRef> {
    if *arguments[0].array.data_type() != DataType::Utf8 {
        return write::to_json(arguments);
    }
    let documents = arguments[0].texts();
    arguments.texts(|row, text| Ok(documents(row).filter(|it| is_json(it)).map(|it| text.push_str(it))))
}

fn is_json(text: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(text).is_ok()
}
