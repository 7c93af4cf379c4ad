//! Limits the size of a function's arguments, and defines which values are too large to make.
//!
//! A row whose own value would be too large is an error. If only all rows together are, there is no room for them, and
//! the caller tries fewer. A worker's safety does not rest on the list of functions here, which run in a sandbox unless `cheap.rs` finds their growth small.
//! The list lets their commonest misuse be an exact error of one row, where the sandbox could only pause the run.

use arrow::{
    array::{Array, AsArray},
    datatypes::DataType,
};
use baton_expr::EvalError;
use baton_sandbox::check_memory;
use datafusion_common::ScalarValue;
use datafusion_expr::ColumnarValue;

use super::Call;
use crate::{
    Column,
    column::{
        constant_int,
        width::{MOST_VALUE_BYTES, array_bytes, is_unbounded, most_bytes, scalar_bytes},
    },
};

/// For each item of a list, beside the item itself. As in `width`.
const ITEM_BYTES: u128 = 4;
/// A series in a `FROM` is one list before it is rows. This is 11 million of them.
const MOST_SERIES_BYTES: usize = 128 << 20;
const DAY_NANOSECONDS: i128 = 86_400_000_000_000;

impl Call<'_> {
    /// Most functions give about as much as they are given, so it is enough to look at that.
    pub(super) fn check_arguments(&self, arguments: &[Column], rows: usize) -> Result<(), EvalError> {
        let grows = is_unbounded(self.data_type);
        let bytes = |(column, &is_literal): (&Column, &bool)| match is_literal {
            true if grows => column.written_bytes() / column.rows() * rows,
            true => 0,
            false => column.written_bytes(),
        };
        if !grows && rows <= 1 {
            return Ok(());
        }
        let bytes = arguments.iter().zip(self.is_literal).map(bytes).sum();
        check_total(bytes, rows)?;
        // The arguments are written out, and the result is there beside them.
        Ok(check_memory(if grows { 2 * bytes } else { bytes })?)
    }
}

/// For the functions that can give far more than they are given.
pub(super) fn check_result(name: &str, arguments: &[ColumnarValue], rows: usize) -> Result<(), EvalError> {
    let Some(size) = sizer(name) else { return Ok(()) };
    let most = if matches!(name, "range" | "generate_series") { MOST_SERIES_BYTES } else { MOST_VALUE_BYTES };
    let mut total = 0;
    for row in 0..rows {
        // What is NULL, or of another type than expected, gives NULL or an error.
        let bytes = size(&Row { arguments, row }).unwrap_or(0);
        if bytes > most as u128 {
            let (size, most) = (bytes.div_ceil(1 << 20), most >> 20);
            let cause = format!("`{name}` could make a value of {size} MiB, and may make none of over {most} MiB");
            return Err(EvalError::Invalid(cause));
        }
        total += bytes as usize;
    }
    if rows > 1 {
        check_total(total, rows)?;
    }
    Ok(check_memory(total)?)
}

fn check_total(bytes: usize, rows: usize) -> Result<(), EvalError> {
    if bytes <= most_bytes(rows) {
        return Ok(());
    }
    Err(EvalError::NoRoom(format!("a function is given over {} MiB of text or lists", most_bytes(rows) >> 20)))
}

/// About how many bytes the function gives for one row.
fn sizer(name: &str) -> Option<fn(&Row) -> Option<u128>> {
    Some(match name {
        "repeat" => |row| Some(row.bytes(0) * row.count(1)?),
        "lpad" | "rpad" => |row| row.text(0).and(row.count(1)),
        "replace" => replaced_bytes,
        // At worst it matches at every place, or each character of the replacement stands for the whole match.
        "regexp_replace" => |row| Some((row.bytes(0) + 1) * row.bytes(2).max(1)),
        "concat_ws" => |row| Some(row.bytes(0) * row.arguments.len() as u128),
        "array_repeat" => |row| Some((row.bytes(0) + ITEM_BYTES) * row.count(1)?),
        "array_resize" => |row| Some((row.bytes(2).max(8) + ITEM_BYTES) * row.count(1)?),
        "array_to_string" => |row| Some(row.bytes(0) + row.bytes(0) / ITEM_BYTES * (row.bytes(1) + row.bytes(2))),
        "array_replace_all" | "array_replace_n" => |row| Some(row.bytes(0) + row.bytes(0) / ITEM_BYTES * row.bytes(2)),
        "range" | "generate_series" => series_bytes,
        _ => return None,
    })
}

fn replaced_bytes(row: &Row) -> Option<u128> {
    let (text, from, to) = (row.text(0)?, row.text(1)?, row.text(2)?);
    let matches = if to.len() <= 4 * from.len() { 0 } else { text.matches(from).count() };
    Some(text.len() as u128 + matches as u128 * to.len() as u128)
}

fn series_bytes(row: &Row) -> Option<u128> {
    let (start, stop) = if row.arguments.len() == 1 { (0, row.place(0)?) } else { (row.place(0)?, row.place(1)?) };
    let step = if row.arguments.len() == 3 { row.place(2)? } else { 1 };
    let steps = (stop - start).checked_div(step)?;
    Some(u128::try_from(steps).ok()? * (8 + ITEM_BYTES))
}

/// One row's arguments.
struct Row<'a> {
    arguments: &'a [ColumnarValue],
    row: usize,
}

impl Row<'_> {
    fn bytes(&self, position: usize) -> u128 {
        match self.arguments.get(position) {
            Some(ColumnarValue::Scalar(value)) => scalar_bytes(value) as u128,
            Some(ColumnarValue::Array(array)) if array.is_valid(self.row) => {
                array_bytes(array, self.row..self.row + 1) as u128
            }
            _ => 0,
        }
    }

    fn text(&self, position: usize) -> Option<&str> {
        match self.arguments.get(position)? {
            ColumnarValue::Scalar(value) => value.try_as_str()?,
            ColumnarValue::Array(array) => {
                Some(array.as_string_opt::<i32>().filter(|it| it.is_valid(self.row))?.value(self.row))
            }
        }
    }

    fn count(&self, position: usize) -> Option<u128> {
        self.place(position)?.try_into().ok()
    }

    /// An integer; or a date, a time or an interval in nanoseconds.
    fn place(&self, position: usize) -> Option<i128> {
        let value = match self.arguments.get(position)? {
            ColumnarValue::Scalar(value) => value.clone(),
            ColumnarValue::Array(array) => ScalarValue::try_from_array(array, self.row).ok()?,
        };
        match value {
            ScalarValue::Date32(days) => Some(i128::from(days?) * DAY_NANOSECONDS),
            ScalarValue::Date64(milliseconds) => Some(i128::from(milliseconds?) * 1_000_000),
            ScalarValue::IntervalMonthDayNano(interval) => {
                let interval = interval?;
                let days = 30 * i128::from(interval.months) + i128::from(interval.days);
                Some(days * DAY_NANOSECONDS + i128::from(interval.nanoseconds))
            }
            _ if let DataType::Timestamp(..) = value.data_type() => {
                let nanoseconds = value.cast_to(&DataType::Timestamp(arrow::datatypes::TimeUnit::Nanosecond, None));
                constant_int(&nanoseconds.ok()?.cast_to(&DataType::Int64).ok()?).map(i128::from)
            }
            _ => constant_int(&value).map(i128::from),
        }
    }
}
