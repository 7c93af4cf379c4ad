//! An ordered category is read as text, though `low` may come before `high` in it.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use baton_types::decode_schema;
use parquet::{
    arrow::ARROW_SCHEMA_META_KEY,
    column::page::{Page, PageReader},
    file::{metadata::ColumnChunkMetaData, serialized_reader::SerializedPageReader},
};
use serde_json::Value as Json;

use super::{
    chunks::HEADER_BYTES,
    fastparquet,
    footer::Footer,
    screen::{self, Header, Screen},
};
use crate::{error::Result, format::guarded, store::OpenFile};

/// The columns of text that were written as ordered categories, unless their order is known to be that of their texts. And those that are [`noted`].
pub(super) fn with_own_order(file: &OpenFile, footer: &Footer) -> Result<Vec<String>> {
    let whole = footer.metadata.file_metadata();
    // Other writers' dictionaries have only the values that occur, as they come.
    let lists_all =
        fastparquet::has_written(whole) || whole.created_by().is_some_and(|it| it.starts_with("parquet-cpp"));
    let (ordered, mut found) = (ordered(footer).unwrap_or_default(), noted(footer).unwrap_or_default());
    let group = footer.metadata.row_groups().iter().find(|group| group.num_rows() > 0);
    for chunk in group.iter().flat_map(|group| group.columns()) {
        if let [name] = chunk.column_path().parts()
            && ordered.contains(name)
            && footer.schema.field_with_name(name).is_ok_and(|it| *it.data_type() == DataType::Utf8)
        {
            match guarded(&file.path, || first_page(file, chunk)) {
                Ok(Some(Page::DictionaryPage { buf, .. })) if lists_all && texts(&buf).is_sorted() => {}
                Err(error) if error.is_local() => return Err(error),
                _ => found.push(name.clone()),
            }
        }
    }
    Ok(found)
}

/// A file keeps the order of no other categories. So the Python client names those that do not ascend.
fn noted(footer: &Footer) -> Option<Vec<String>> {
    let notes = footer.metadata.file_metadata().key_value_metadata()?;
    serde_json::from_str(notes.iter().find(|pair| pair.key == "baton.own_order")?.value.as_deref()?).ok()
}

/// By its Arrow schema, or else by pandas' notes.
fn ordered(footer: &Footer) -> Option<Vec<String>> {
    let notes = footer.metadata.file_metadata().key_value_metadata()?;
    let note = |key: &str| notes.iter().find(|pair| pair.key == key)?.value.as_deref();
    if let Some(schema) = note(ARROW_SCHEMA_META_KEY) {
        let schema = decode_schema(schema).ok()?;
        let ordered =
            schema.fields().iter().filter(|field| field.dict_is_ordered() == Some(true) && !is_sorted_enum(field));
        return Some(ordered.map(|field| field.name().clone()).collect());
    }
    let frame: Json = serde_json::from_str(note("pandas")?).ok()?;
    let ordered = frame["columns"].as_array()?.iter().filter(|column| column["metadata"]["ordered"] == true);
    Some(ordered.filter_map(|column| Some(column["name"].as_str()?.into())).collect())
}

/// Polars notes all values of an enum, each after its length and a semicolon.
fn is_sorted_enum(field: &Field) -> bool {
    let Some(mut rest) = field.metadata().get("_PL_ENUM_VALUES2").map(String::as_str) else { return false };
    let values = std::iter::from_fn(|| {
        let (length, tail) = rest.split_once(';')?;
        let value;
        (value, rest) = tail.split_at_checked(length.parse().ok()?)?;
        Some(value)
    });
    values.is_sorted() && rest.is_empty()
}

/// There is none if it would take a sandbox to decode it.
fn first_page(file: &OpenFile, chunk: &ColumnChunkMetaData) -> Result<Option<Page>> {
    let (start, length) = chunk.byte_range();
    let header = Header::read(&mut &file.read(start, length.min(HEADER_BYTES))?[..]);
    let length = length.min(HEADER_BYTES + header.as_ref().map_or(0, |it| it.compressed_bytes));
    if !screen::is_plain(chunk, &DataType::Utf8) || !Screen::new(screen::MOST_COLUMNS, Vec::new()).admits(start, header)
    {
        return Ok(None);
    }
    let bytes = Arc::new(file.read(start, length)?);
    let moved = chunk.clone().into_builder().set_dictionary_page_offset(None).set_data_page_offset(0);
    let moved = moved.set_total_compressed_size(length as i64).build();
    Ok(moved.and_then(|it| SerializedPageReader::new(bytes, &it, 0, None)?.get_next_page()).ok().flatten())
}

fn texts(mut page: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = page.split_first_chunk()?;
        let text;
        (text, page) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some(text)
    })
}
