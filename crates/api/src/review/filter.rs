//! The rows that a reviewer's filter asks for.

use arrow::{
    array::{BooleanArray, RecordBatch},
    compute::{filter_record_batch, is_null},
    error::ArrowError,
};
use baton_plan::has_floats;
use baton_protocol::view::Refusal;
use baton_types::{Style, formatter};

use super::{key::Key, unreadable};

/// `COLUMN=VALUE`, or a text to search for. Any other condition is refused: "no rows" would be taken for its answer.
pub fn filtered(rows: &RecordBatch, filter: &str) -> Result<RecordBatch, Refusal> {
    let names = Vec::from_iter(rows.schema_ref().fields().iter().map(|field| field.name().as_str()));
    let term = |(at, _)| Some((column(&names, &filter[..at])?, &filter[at + 1..]));
    if let Some((name, value)) = filter.rmatch_indices('=').find_map(term) {
        let found = equal(rows, name, value)?;
        if found.num_rows() == 0 && has_condition(value) {
            return Err(Refusal::Invalid(format!(
                "`{filter}` is more than one COLUMN=VALUE; if all after the first `=` is one value, put it in quotes"
            )));
        }
        return Ok(found);
    }
    let found = containing(rows, &filter.to_lowercase()).map_err(unreadable)?;
    let begins_with_column = filter.split_once(' ').is_some_and(|(word, _)| column(&names, word).is_some());
    let wraps_column = filter.split(['(', ')']).skip(1).any(|part| column(&names, part).is_some());
    if found.num_rows() == 0 && (filter.contains(['=', '<', '>']) || begins_with_column || wraps_column) {
        return Err(Refusal::Invalid(format!(
            "no value contains `{filter}`, and it is not COLUMN=VALUE for any of the columns: {}",
            names.join(", ")
        )));
    }
    Ok(found)
}

/// Whether what follows `COLUMN=` has a comparison, an AND or an OR outside its leading quotes.
fn has_condition(typed: &str) -> bool {
    let value = typed.strip_prefix('=').unwrap_or(typed).trim();
    let after_quotes = ['\'', '"'].into_iter().find_map(|quote| value.strip_prefix(quote)?.split_once(quote));
    let rest = after_quotes.map_or(value, |(_, rest)| rest).to_lowercase();
    ["=", "<", ">", " and ", " or "].iter().any(|sign| rest.contains(sign))
}

/// The column of this very name, or else the only one that differs from it just in case, quotes or outer spaces.
fn column<'a>(names: &[&'a str], typed: &str) -> Option<&'a str> {
    let plain = bare(typed).to_lowercase();
    let mut alike = names.iter().filter(|name| name.to_lowercase() == plain);
    names.iter().find(|name| **name == typed).or(alike.next().filter(|_| alike.next().is_none())).copied()
}

/// Without the spaces and the quotes around it.
fn bare(typed: &str) -> &str {
    let typed = typed.trim();
    ['\'', '"'].into_iter().find_map(|quote| typed.strip_prefix(quote)?.strip_suffix(quote)).unwrap_or(typed)
}

/// The rows with the value just as it is typed. If there are none, it is read as in a condition: `= 'a b'`, or `=NULL`.
fn equal(rows: &RecordBatch, name: &str, typed: &str) -> Result<RecordBatch, Refusal> {
    let find = |value: &str| {
        let key = Key::parse(&[format!("{name}={value}")], rows.schema_ref(), "").map_err(Refusal::Invalid)?;
        key.find(rows).map_err(unreadable)
    };
    let value = typed.strip_prefix('=').unwrap_or(typed).trim();
    match find(typed) {
        Ok(found) if found.num_rows() > 0 => Ok(found),
        _ if value.eq_ignore_ascii_case("null") => {
            is_null(&rows[name]).and_then(|nulls| filter_record_batch(rows, &nulls)).map_err(unreadable)
        }
        _ => find(bare(value)),
    }
}

fn containing(rows: &RecordBatch, text: &str) -> Result<RecordBatch, ArrowError> {
    let mut matches = vec![false; rows.num_rows()];
    for column in rows.columns() {
        let values = formatter(column, Style::Iso)?;
        // `1e21` is also written `1e+21`, and `inf` is `Infinity` in JSON.
        let as_float = has_floats(column.data_type()).then(|| text.replace("e+", "e"));
        for (row, is_match) in matches.iter_mut().enumerate().filter(|(_, is_match)| !**is_match) {
            let value = values.value(row).to_string().to_lowercase();
            *is_match = value.contains(text)
                || as_float.as_ref().is_some_and(|it| value.replace("inf", "infinity").contains(it));
        }
    }
    filter_record_batch(rows, &BooleanArray::from(matches))
}
