//! A sink's rows as the text that `COPY` reads.
//!
//! Text, and not the binary form, so that a table which someone has made beforehand may have other types that fit.

use std::fmt::Write;

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::DataType,
    error::ArrowError,
    util::display::ArrayFormatter,
};
use baton_protocol::delivery::ADDED_COLUMNS;
use baton_types::{Style, formatter};

use crate::sink::Origin;

const ROWS_PER_PIECE: usize = 8192;

/// Emits whole lines, each of which begins with the columns that Baton adds.
pub fn encode(batch: &RecordBatch, origin: &Origin, emit: fn(&[u8])) -> Result<(), ArrowError> {
    let prefix = format!("{}\t{}\t{}\t", origin.id, origin.uid, origin.version);
    let (mut lines, mut value) = (String::new(), String::new());
    let columns: Vec<_> = batch.columns().iter().map(|column| Values::new(column)).collect::<Result<_, _>>()?;
    for row in 0..batch.num_rows() {
        write!(lines, "{prefix}{}", origin.offset + row as u64 + 1).expect("a string takes any text");
        for column in &columns {
            lines.push('\t');
            value.clear();
            if column.write(row, &mut value)? { escape(&value, &mut lines) } else { lines.push_str("\\N") }
        }
        lines.push('\n');
        if (row + 1) % ROWS_PER_PIECE == 0 || row + 1 == batch.num_rows() {
            emit(lines.as_bytes());
            lines.clear();
        }
    }
    Ok(())
}

/// The values of the sink's column at `position` in lines that [`encode`] has made, without the NULLs.
pub fn values_of(lines: &[u8], position: usize) -> Vec<String> {
    let lines = String::from_utf8_lossy(lines);
    let fields = lines.lines().filter_map(|line| line.split('\t').nth(ADDED_COLUMNS.len() + position));
    fields.filter_map(value_of).collect()
}

/// The text of one field of such a line, unless it is NULL.
pub fn value_of(field: &str) -> Option<String> {
    (field != "\\N").then(|| unescape(field))
}

/// A column's values, as PostgreSQL reads them.
struct Values<'a> {
    array: &'a dyn Array,
    form: Form<'a>,
}

enum Form<'a> {
    /// With what comes before each value.
    Scalar(&'static str, ArrayFormatter<'a>),
    List(&'a [i32], Box<Values<'a>>),
}

impl<'a> Values<'a> {
    fn new(array: &'a dyn Array) -> Result<Self, ArrowError> {
        let form = match array.data_type() {
            DataType::List(item) if !item.data_type().is_nested() => {
                let list = array.as_list::<i32>();
                Form::List(list.value_offsets(), Box::new(Self::new(list.values())?))
            }
            DataType::Binary | DataType::FixedSizeBinary(_) => Form::Scalar("\\x", formatter(array, Style::Postgres)?),
            _ => Form::Scalar("", formatter(array, Style::Postgres)?),
        };
        Ok(Self { array, form })
    }

    /// Gives false, and writes nothing, for a NULL.
    fn write(&self, row: usize, out: &mut String) -> Result<bool, ArrowError> {
        if self.array.is_null(row) || self.array.data_type().is_null() {
            return Ok(false);
        }
        match &self.form {
            Form::Scalar(prefix, formatter) => {
                out.push_str(prefix);
                formatter.value(row).write(out)?;
            }
            Form::List(offsets, items) => {
                let mut item = String::new();
                out.push('{');
                for at in offsets[row]..offsets[row + 1] {
                    out.push_str(if at > offsets[row] { "," } else { "" });
                    item.clear();
                    if items.write(at as usize, &mut item)? {
                        out.extend(["\"", &item.replace('\\', "\\\\").replace('"', "\\\""), "\""]);
                    } else {
                        out.push_str("NULL");
                    }
                }
                out.push('}');
            }
        }
        Ok(true)
    }
}

fn escape(value: &str, out: &mut String) {
    for character in value.chars() {
        match character {
            '\\' => out.push_str("\\\\"),
            '\t' => out.push_str("\\t"),
            '\n' => out.push_str("\\n"),
            '\r' => out.push_str("\\r"),
            other => out.push(other),
        }
    }
}

fn unescape(field: &str) -> String {
    let between_backslashes = |part: &str| part.replace("\\t", "\t").replace("\\n", "\n").replace("\\r", "\r");
    Vec::from_iter(field.split("\\\\").map(between_backslashes)).join("\\")
}
