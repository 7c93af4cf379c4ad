//! pandas stores an index as a column, unless its values are evenly spaced. It then only notes them in the footer.

use std::{ops::Range, sync::Arc};

use arrow::array::{ArrayRef, Int64Array};
use serde::Deserialize;

use super::footer::Footer;

#[derive(Deserialize)]
struct Notes {
    index_columns: [RangeIndex; 1],
}

/// One without a name only numbers the rows, and does not count.
#[derive(Deserialize)]
pub(super) struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    /// A part of a frame keeps the notes of the whole. Like pandas, this ignores a range of another length than the file.
    pub fn of(footer: &Footer) -> Option<Self> {
        let notes = footer.metadata.file_metadata().key_value_metadata()?.iter().find(|pair| pair.key == "pandas")?;
        let Notes { index_columns: [index] } = serde_json::from_str(notes.value.as_deref()?).ok()?;
        let is_rising = index.start < index.stop;
        let length = (index.step != 0 && is_rising == (index.step > 0))
            .then(|| index.start.abs_diff(index.stop).div_ceil(index.step.unsigned_abs()));
        (length.unwrap_or(0) == footer.rows
            && !footer.schema.fields().iter().any(|it| it.name().eq_ignore_ascii_case(&index.name)))
        .then_some(index)
    }

    /// For the rows at these positions in the file.
    pub fn values(&self, rows: Range<u64>) -> ArrayRef {
        let value = |row| self.start.wrapping_add(self.step.wrapping_mul(row as i64));
        Arc::new(Int64Array::from_iter_values(rows.map(value)))
    }
}
