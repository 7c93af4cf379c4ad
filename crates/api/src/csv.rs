//! A table as CSV, for a spreadsheet.

use arrow::{array::RecordBatch, datatypes::Schema, error::ArrowError};
use baton_protocol::Version;
use baton_types::reversible_formatter;

/// The first record, with `_version` in front. Like the others, it lacks its line break.
pub fn header(columns: &Schema) -> String {
    format!("_version,{}", plain_header(columns))
}

/// The same without `_version`.
pub fn plain_header(columns: &Schema) -> String {
    Vec::from_iter(columns.fields().iter().map(|field| text_cell(field.name()))).join(",")
}

/// A record for each row. A NULL is an empty cell, and an empty text is `""`.
pub fn records(version: Version, rows: &RecordBatch) -> Result<impl Iterator<Item = String>, ArrowError> {
    Ok(plain_records(rows)?.map(move |record| format!("{version},{record}")))
}

/// The same without `_version`.
pub fn plain_records(rows: &RecordBatch) -> Result<impl Iterator<Item = String>, ArrowError> {
    let column = |column| Ok((reversible_formatter(column)?, column.logical_nulls(), column.data_type().is_numeric()));
    let columns = rows.columns().iter().map(AsRef::as_ref).map(column).collect::<Result<Vec<_>, ArrowError>>()?;
    Ok((0..rows.num_rows()).map(move |row| {
        let mut record = String::new();
        for (place, (values, nulls, is_numeric)) in columns.iter().enumerate() {
            record.extend((place > 0).then_some(','));
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                let value = values.value(row).to_string();
                // A spreadsheet takes `-inf` for a formula too.
                let is_number = *is_numeric && value.ends_with(|last: char| last.is_ascii_digit());
                record += &if is_number { value } else { text_cell(&value) };
            }
        }
        record
    }))
}

/// Quotes do not keep a spreadsheet from running a formula. An apostrophe in front of it does.
fn text_cell(text: &str) -> String {
    let guard = if needs_guard(text) { "'" } else { "" };
    if text.is_empty() || text.contains([',', ';', '"', '\t', '\r', '\n']) {
        format!("\"{guard}{}\"", text.replace('"', "\"\""))
    } else {
        format!("{guard}{text}")
    }
}

/// The text that a cell was written for.
pub fn unguarded(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| needs_guard(text)).unwrap_or(cell)
}

/// So does a text that looks guarded already, or it could not be told from one that is.
fn needs_guard(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']) || text.starts_with(['\t', '\r', '\n'])
}
