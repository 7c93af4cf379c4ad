//! Functions that search a text or count its letters, where it lies. The plain path first copies each batch's texts.
//!
//! All but `LIKE` go by bytes, and so decline a batch in which they meet anything but ASCII.

use arrow::{array::StringViewArray, buffer::BooleanBuffer, datatypes::DataType};
use memchr::memmem::Finder;

use super::text::Texts;
use crate::{
    Column, Ints,
    column::{
        constant_int,
        width::{TEXT_FACTOR, most_bytes},
    },
};

/// The function of this name, if its arguments but the first are constants.
pub(super) fn function(name: &str, column: &Column, others: &[Column], data_type: &DataType) -> Option<Column> {
    let count = |at: usize| Some(u32::try_from(constant_int(others[at].as_constant()?)?).ok()? as usize);
    let wanted = || others[0].as_constant()?.try_as_str()?.map(str::as_bytes);
    let result = match (name, others.len()) {
        ("lower", 0) => recased(column, <[u8]>::make_ascii_lowercase),
        ("upper", 0) => recased(column, <[u8]>::make_ascii_uppercase),
        ("character_length", 0) => counted(column, data_type, |text| text.is_ascii().then_some(text.len())),
        ("strpos", 1) => {
            let finder = Finder::new(wanted()?);
            counted(column, data_type, |text| {
                finder.find(text).map_or(Some(0), |at| text[..at].is_ascii().then_some(at + 1))
            })
        }
        ("left", 1) => part(column, 0, count(0)?),
        ("substr", 1) => part(column, count(0)?.checked_sub(1)?, usize::MAX),
        ("substr", 2) => part(column, count(0)?.checked_sub(1)?, count(1)?),
        ("string_split", 1) => super::split::string_split(column, wanted()?, data_type),
        ("starts_with", 1) => wanted().and_then(|start| tested(column, |text| text.starts_with(start))),
        ("ends_with", 1) => wanted().and_then(|end| tested(column, |text| text.ends_with(end))),
        ("contains", 1) => {
            wanted().map(Finder::new).and_then(|finder| tested(column, |text| finder.find(text).is_some()))
        }
        _ => None,
    };
    result.filter(|result| result.data_type() == data_type)
}

/// `LIKE` or `ILIKE` a constant whose only wildcard is `%`. Arrow makes most of those a regular expression.
pub(super) fn like(column: &Column, pattern: &Column, ignores_case: bool) -> Option<Column> {
    let pattern = pattern.as_constant()?.try_as_str()??;
    if pattern.contains(['_', '\\']) || (ignores_case && !pattern.is_ascii()) {
        return None;
    }
    let (column, pattern) = match ignores_case {
        true => (recased(column, <[u8]>::make_ascii_lowercase)?, pattern.to_ascii_lowercase()),
        false => (column.clone(), pattern.to_owned()),
    };
    let (start, rest) = pattern.split_once('%')?;
    let (middle, end) = rest.rsplit_once('%').unwrap_or(("", rest));
    let finders: Vec<Finder> = middle.split('%').filter(|piece| !piece.is_empty()).map(Finder::new).collect();
    tested(&column, |text| {
        let text = if start.is_empty() { Some(text) } else { text.strip_prefix(start.as_bytes()) };
        let text = if end.is_empty() { text } else { text.and_then(|text| text.strip_suffix(end.as_bytes())) };
        let after = |text, finder: &Finder| Some(<[u8]>::split_at(text, finder.find(text)? + finder.needle().len()).1);
        text.and_then(|text| finders.iter().try_fold(text, after)).is_some()
    })
}

fn tested(column: &Column, test: impl Fn(&[u8]) -> bool) -> Option<Column> {
    let texts = fit_to_search(column)?;
    let bits = BooleanBuffer::collect_bool(column.rows(), |row| test(texts.value(row).as_bytes()));
    Some(Column::from_bools(bits, column.nulls().cloned()))
}

fn counted(column: &Column, data_type: &DataType, count: impl Fn(&[u8]) -> Option<usize>) -> Option<Column> {
    let mut counts = Vec::with_capacity(column.rows());
    for text in fit_to_search(column).filter(|_| matches!(data_type, DataType::Int32 | DataType::Int64))?.bytes_iter() {
        counts.push(i32::try_from(count(text)?).ok()?);
    }
    Some(Column::from_ints(data_type.clone(), Ints::new(counts), column.nulls().cloned()))
}

fn recased(column: &Column, change: impl Fn(&mut [u8])) -> Option<Column> {
    let (texts, bytes) = fit_to_copy(column)?;
    let mut changed = Texts::with_room(column.rows(), bytes);
    for text in texts.bytes_iter() {
        changed.push_ascii(text, &change)?;
    }
    Some(Column::new(DataType::Utf8, changed.finish(), column.nulls().cloned()))
}

/// The texts and their bytes, unless those are too many. One long text may be in every row.
fn fit_to_copy(column: &Column) -> Option<(StringViewArray, usize)> {
    let texts = column.text()?;
    let bytes = texts.total_buffer_bytes_used();
    (bytes <= most_bytes(column.rows())).then_some((texts, bytes))
}

/// The texts, unless going through them all would take more than a moment.
fn fit_to_search(column: &Column) -> Option<StringViewArray> {
    column.text().filter(|_| !column.has_more_text_than(TEXT_FACTOR * most_bytes(column.rows())))
}

/// At most `count` letters, after the first `skipped`.
fn part(column: &Column, skipped: usize, count: usize) -> Option<Column> {
    let mut parts = Texts::with_room(column.rows(), 0);
    for text in fit_to_copy(column)?.0.bytes_iter() {
        let (before, wanted) = text[..skipped.saturating_add(count).min(text.len())].split_at(skipped.min(text.len()));
        before.is_ascii().then(|| parts.push_ascii(wanted, |_| {}))??;
    }
    Some(Column::new(DataType::Utf8, parts.finish(), column.nulls().cloned()))
}
